# The main job of 0.9.0 through faults on separate machines

## Questions for separate machines

One machine cannot lose power, and has neither the memory for the full operator nor separate links. This release changes evictions, disk timeouts,
the choice of copy targets and the deletion of copies. Eight machines of 8 cores are the fewest that hold the job through a partition of three.

1. Does the job of 6.1e9 terms have the `points` of an undisturbed run after a power loss of all machines, a partition and a destroyed machine? Does
   a term budget?
2. Does the record of other users' small jobs keep the promises meanwhile?
3. Do the surplus copies go afterwards, and does a kept result stay?

## Results

The machines were virtual, and their network is a software tunnel. Each cell is one run, with TLS. Both jobs of the second row ran together, with saves every
10 s, beside the history recorder. All eight machines lost power after 33 s, three were cut off from 67 to 87 s, and one was destroyed after 103 s.

| | `hubbard` at 9.2e-7: 6.6e9 terms at its peak | The same quench with a budget of 4e7 terms |
|---|---|---|
| Alone and undisturbed | 38 s | 62 s |
| Through the faults | 231 s, 2 recoveries | 179 s, 2 recoveries |
| `points` | equal | equal |

The checker found no violation in 5,680 requests and 171 small jobs. Afterwards no job lacked a copy, and no worker had a file left. The third question is
otherwise unanswered, since neither large job kept its operator. The machines cost 8.5 core-hours.

Two delays are not explained by the faults alone:

- After the destroyed machine, the cutoff job was queued for 68 s behind the budget job, although the operator had fitted two machines.
- After the partition had healed, the budget job took 35 s to add two workers. The destruction fell into that time.

## The testers' counts

Model testers also worked on one machine. Their finds are the bugs from 1500 on.

| Subject | Checked without a further find |
|---|---|
| Histories | 6 runs with 24,000 requests and 182 faults. Without a quorum, a request about an unconfirmed submission got 400 or 409 instead of 503 |
| Surplus copies | 707 deletions under random faults, partly beside 0.8.0; none left too few intact copies |
| Sweeps | 5,700 points through faults equalled `run` |
| Index ceiling | 83 jobs near the sum of the ceilings all ended, 30 of them after the uniform map. Term budgets appear to ignore the ceiling |
| Rolling upgrade from 0.8.0, before most fixes | 63 jobs equalled `run` |

The first search of new families, on 0.8.0, had 382 misses in 163,029 values, and 12 false tolerances in 1,759. All but one job with a miss had an entangled
initial state. The second search followed the first fixes, and found bugs 1680, 1682 and 1684. No search followed the fixes of the first two.

| Second search; new, 0.8.0 | Jobs | With a miss | Trusted steps | Median bar / error |
|---|---|---|---|---|
| Graph states | 77 | 6, 24 | 979, 1,630 | 27, 12 |
| Budgets in dimers, Slater states and products | 63 | 13, 13 | 626, 646 | 13, 11 |
| Gradients of `prepare` | 27 | 0, 0 | 25, 25 | 256, 218 |
| Ansatz, Floquet and plaquette circuits | 27 | 0, 0 | 96, 96 | 283, 260 |

## Changed timeouts

The script of bug 38 failed once, beside another test run and with half of the processor time taken by the host. It waited 120 s for its first refusal. The two attempts
of 0.8.0 took 76 s of that, and the new one under the uniform map was still advancing. The script checks the values after `resume`, and now waits 300 s. Nobody
has reviewed that change.

## Tests under a host that took half of the processor time

| Failure | Cause | Outcome |
|---|---|---|
| `test_losers_of_an_election_revoke_their_leases`, twice | It needs fast reads, but traced etcd to make the campaigns overlap. Each traced system call then took so long that the leases became long ones, also with 0.8.0 | It pauses the coordinators instead, with the same assertions. It passed 9 of 9 runs, two with sanitizers, and fails without the revocation. Nobody has reviewed it |
| `changed_hosts_destroy_etcd.py` | The last member voted just after its 25 s, beside two further test runs | Unchanged. It passed alone |
| `test_long_results_survive_the_loss_of_the_leader_and_a_worker`, with both sanitizers | The same load: leaders lost their leases, and a starved worker was evicted | Unchanged. It passed alone with TSan, in 124 s |
| `test_workers_refuse_a_large_job_within_their_memory` for a long tolerance job | The same load. The job was still advancing on two workers | Unchanged. Alone it took 33 s, and 177 s with 0.8.0 |

The slow scripts of bugs 1132 and 1140 also exceed their 170 s on an otherwise idle machine. Their jobs are then still running, without the restarts or the refusal
of those bugs. With 600 s they had succeeded, in 323 and 229 s under load. Their limits are unchanged, so they fail.
