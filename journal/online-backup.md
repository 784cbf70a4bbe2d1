# Backups without downtime

**Problem.** A backup was a `tar` of every machine's directory while all machines were stopped. It needed the same
machine names, and its restore rebuilt etcd's log by hand. The only online alternative, a file of results, had no
operators and could not be imported.

## Options

| Option | Verdict |
|---|---|
| An etcd snapshot, and a copy of the workers' files | The two are of different instants, and the leader deletes files in between. The restore needs `etcdctl`, and a shell on every worker |
| One stream from the leader, which pins the files | A change of leader restarts hours of transfer. Pins hold a third layer on disks that are sized for two |
| One archive file | Every night copies all kept operators again, and a killed command leaves a temporary file of that size |
| **A directory of record files, filled by stateless requests** | Chosen. Files are immutable and have their own checksums, so the directory is incremental, and a download is checked against the manifest's reference. If a job replaces a file meanwhile, the command reads its record again |

A backup is consistent for each job, and not across jobs: no record refers to another job.

The layers of runs in progress are left out. Without a pin, a large one is superseded before it has been read.

A restore has to send files of many gigabytes, but a request's body is held in memory, also by a forwarding follower.
Splitting a term file into small ones would grow a manifest beyond etcd's limit, and a result cannot be split. So a thread
of the leader runs the ordinary `BlobStore::upload_blobs`, and takes the content from successive requests. Each response
names the next offset. That makes requests idempotent, survives a change of leader, and reuses the choice of failure domains.
It costs one transfer for each copy.

Restored files get new names, so that tombstones and store ids need no special case. Term files are sent as raw records,
since each record has to stay one chunk.

An incremental backup deletes what the cluster lacks, so it must not take a loss for a deletion. The first version compared
only store ids. A forced start or an accepted rollback keeps that id, so the catalog's version is compared too.

## Measurements

Single runs. Both clusters had two workers, and shared three cores with the command, on a machine with a load above 80.

| Case | Time | Peak memory of the command; of any coordinator |
|---|---|---|
| Backup of an operator of 67 million terms, 528 MB | 5.9 s | 44 MiB; 42 MiB |
| The same again, which only verifies | 0.4 s | 22 MiB |
| Its restore, with two copies | 13.2 s | 33 MiB; 36 MiB |
| Backup of 2,000 small jobs | 1.7 s | 25 MiB |
| Their restore | 24.7 s | 25 MiB |
| Backup of both from the restored cluster, with one coordinator down | 24.2 s | 44 MiB; 61 MiB |

The leader was killed during a second restore of the operator. The command continued, and the files' records were equal
to the original ones. A restore of small jobs waits for two etcd transactions for each; concurrent requests would share
them, and were not built.

In one run with faults, the leader or a worker was killed 26 times during 380 consecutive backups of a cluster that was
receiving sweeps, and 13 times during the restore. No command failed. All 86 jobs had the `points` of `run`, and one point
of each job with kept operators had the local export. Nine files that were uploaded before a change of leader stayed as
unknown files.

## A wrong guess

A test drained the new cluster's workers, to keep restored jobs queued. Drained workers get no files, so the restore
failed with that reason.
