#!/bin/bash
#SBATCH --nodes=16 --exclusive --mem=0 --no-kill --requeue --open-mode=append --signal=B:USR1@120
#
# Usage: sbatch batch.sbatch JOB_DIRECTORY RESULT_DIRECTORY STATE_DIRECTORY
# Runs the job files on a cluster of the allocation's nodes, and writes each result when its job ends. Before the time
# limit, or when the cluster has been unreachable or paused for MAX_OUTAGE_SECONDS (default: 300), it saves the running
# jobs and requeues itself. The next allocation, of any size, continues from the saved layers in STATE_DIRECTORY. It stops
# requeuing after two allocations in a row that saved nothing, and after MAX_REQUEUE_COUNT (default: 20, or 5 on one node)
# requeues.
# Each file has one copy in STATE_DIRECTORY, and one in LOCAL_DIRECTORY on a node's own disk (default: the first of
# $SLURM_TMPDIR, $TMPDIR, /tmp and /var/tmp that is on one). Without such a disk it has only the first.
# The local copies are on the odd-numbered nodes, and are removed when the allocation ends. Job records are only in
# STATE_DIRECTORY. The script fails if the cluster does not start within 300 s, and waits up to MAX_OUTAGE_SECONDS for
# all nodes. If jobs are refused without the late ones, it requeues itself, and resumes them in an allocation in which
# more nodes register. An active job whose file has been edited or removed gets the lowest priority, and does not
# prevent a requeue.
set -eu
unset PAULIMESH_TOKEN # It belongs to another cluster, and would override the token of this one.
usage="usage: sbatch batch.sbatch JOB_DIRECTORY RESULT_DIRECTORY STATE_DIRECTORY"
job_directory=${1:?$usage} result_directory=${2:?$usage} state_directory=${3:?$usage}
mkdir -p "$state_directory"
case $(stat --file-system --format=%T "$state_directory") in tmpfs | ramfs)
  echo "$state_directory is in memory; STATE_DIRECTORY must be on a disk that all nodes share" >&2
  exit 2
esac

is_on_local_disk() {
  [ -d "$1" ] && [ -w "$1" ] || return 1
  case $(stat --file-system --format=%T "$1") in
    tmpfs | ramfs | nfs* | lustre | gpfs | fhgfs | ceph | panfs | cifs | smb* | fuse*) return 1 ;;
  esac
}
local_directory=${LOCAL_DIRECTORY-}
if [ -n "$local_directory" ] && ! is_on_local_disk "$local_directory"; then
  echo "LOCAL_DIRECTORY $local_directory is no writable directory on a local disk" >&2
  exit 2
fi
for path in "${SLURM_TMPDIR-}" "${TMPDIR-}" /tmp /var/tmp; do
  if [ -z "${LOCAL_DIRECTORY+set}" ] && [ -z "$local_directory" ] && is_on_local_disk "$path"; then local_directory=$path; fi
done
# A batch that has started without local disks has single copies on every node.
if [ -d "$state_directory/data/node1/node1" ] && [ ! -L "$state_directory/data/node1/node1" ]; then local_directory=; fi
local_prefix=${local_directory:+$(mktemp --dry-run "$(realpath "$local_directory")/paulimesh-XXXXXXXXXX")}
[ -n "$local_prefix" ] || echo "this batch uses no local disk, so files have one copy and saved_layer stays null" >&2

# The machines are named by their index, so other nodes can take over their data. The one etcd member runs on the node of
# this script, without which the batch ends anyway. The workers with odd indices store their files on their own disks,
# which count as one machine, since they are all lost when the allocation ends. So each save needs a shared copy.
deployment=$state_directory/deployment.json
list_hosts() { # A node's name may be an alias that only Slurm knows.
  local name address
  for name in $(scontrol show hostnames); do
    address=
    getent ahosts "$name" > /dev/null || address=$(scontrol show node "$name" | grep -oE 'NodeAddr=[^ ]+') || true
    address=${address#*=}
    echo "${address:-$name}"
  done
}
list_hosts | awk -v has_local_disks="${local_prefix:+1}" '
  NR == 1 { printf "{\"defaults\": {\"data_directory\": \"data\"}, \"machines\": [\n" }
  { storage = "\"worker_options\": [\"--machine=shared\"]"
    if (has_local_disks) storage = "\"failure_domain\": \"" (NR % 2 ? "shared" : "local") "\""
    if (has_local_disks && NR % 2 == 0) storage = storage ", \"worker_options\": [\"--machine=local\"]"
    printf "%s{\"name\": \"node%d\", \"host\": \"%s\", %s, \"roles\": [%s\"worker\"]}\n",
      (NR > 1 ? "," : ""), NR - 1, $1, storage, (NR == 1 ? "\"etcd\", \"coordinator\", " : "") }
  END { print "]}" }' > "$deployment"
rm -rf "$state_directory/credentials/machines" # A certificate names its host.
cluster=$(paulimesh credentials "$deployment")
# This is refused if an earlier allocation has created the cluster.
paulimesh machine init "$deployment" --name node0 2> /dev/null || true

# The further workers of a larger allocation pass their files on to those that remain on the shared disk.
node_count=$(scontrol show hostnames | wc -l)
for directory in "$state_directory"/data/node*; do
  name=${directory##*/}
  [ ! -L "$directory/$name" ] && [ -d "$directory/$name/files" ] && [ "${name#node}" -ge "$node_count" ] || continue
  name=node$((${name#node} / 2 % ((node_count + 1) / 2) * 2))
  (umask 077 && mkdir -p "$state_directory/data/$name/$name/files")
  find "$directory/${directory##*/}/files" -type f ! -name '_*' \
    -exec mv --no-clobber --target-directory="$state_directory/data/$name/$name/files" {} + || true
done

# The task of one node. It restarts a supervisor that a signal has killed, such as the OOM killer's. With --no-kill, an
# allocation outlives the node of this script, so the other nodes requeue it once the heartbeat file has ceased to change.
export MAX_OUTAGE_SECONDS=${MAX_OUTAGE_SECONDS:-300} MAX_REQUEUE_COUNT=${MAX_REQUEUE_COUNT:-$((node_count > 1 ? 20 : 5))}
node_task='index=$PAULIMESH_NODE_INDEX state_directory=$(dirname "$1")
  name=node$index
  watch_heartbeat() {
    silent_seconds=0 last_time=
    while [ "$silent_seconds" -lt "$MAX_OUTAGE_SECONDS" ]; do
      sleep 5 && kill -0 $$ || return
      time=$(stat --format=%y "$state_directory/heartbeat")
      [ "$time" = "$last_time" ] && silent_seconds=$((silent_seconds + 5)) || silent_seconds=0 last_time=$time
    done
    [ "${SLURM_RESTART_COUNT:-0}" -lt "$MAX_REQUEUE_COUNT" ] || exec scancel "$SLURM_JOB_ID"
    scontrol requeue "$SLURM_JOB_ID"
  }
  [ "$index" = 0 ] || watch_heartbeat > /dev/null 2>&1 &
  worker_directory=$state_directory/data/$name/$name
  [ ! -L "$worker_directory" ] || rm "$worker_directory"
  if [ -n "$0" ] && [ $((index % 2)) = 1 ]; then
    [ ! -L "$0-$name" ] && [ -O "$0-$name" ] || mkdir -m 700 "$0-$name" || exit
    trap "rm -rf \"\$0-$name\"" EXIT
    trap exit TERM
    (umask 077 && mkdir -p "${worker_directory%/*}") && ln -sT "$0-$name" "$worker_directory" || exit
  fi
  while paulimesh machine start "$1" --name "$name"; [ $? -gt 128 ]; do sleep 1; done'
is_script_running() { kill -0 $$ 2> /dev/null; }
run_node_step() {
  local attempt
  for ((attempt = 0; attempt < 100; attempt++)); do
    is_script_running || return 0
    PAULIMESH_NODE_INDEX=$1 srun --nodelist="$2" --nodes=1 --ntasks=1 --cpu-bind=none --no-kill \
      sh -c "$node_task" "$local_prefix" "$deployment" && return
    sleep 10
  done
}
# Each node has a step of its own, since Slurm aborts a whole step if one of its nodes fails before the launch, or reboots.
index=0
for name in $(scontrol show hostnames); do
  run_node_step "$index" "$name" &
  index=$((index + 1))
done
while is_script_running; do touch "$state_directory/heartbeat" || true; sleep 1; done &

# Omits the jobs of edited and removed files.
list_saved_progress() {
  local line
  {
    paulimesh jobs --all --json --timeout 20 --cluster "$cluster" |
      grep -oE '"id": *"[0-9a-z]+"|"(saved_layer|finished_run_count)": *[0-9]*' | paste - - - |
      grep -E ': *[1-9]' || true
    # saved_layer is null on one node or without local disks, although the next allocation continues from the single copy.
    grep -so '"checkpoint_committed".*' "$state_directory/data/node0/logs/node0-coordinator.log" | sort -u
  } | while IFS= read -r line; do
    [[ $line =~ \"(id|job)\":\ *\"([0-9a-z]+)\" && -s $priority_directory/${BASH_REMATCH[2]} ]] || echo "$line"
  done
}

worker_list=$state_directory/workers.json
: > "$worker_list"
update_worker_list() { paulimesh workers --json --timeout "$1" --cluster "$cluster" > "$worker_list"; }
retry_seconds=300
retry_command() { paulimesh "$@" --json --timeout "$retry_seconds" --cluster "$cluster"; }
list_job_ids() {
  local listing
  listing=$(retry_command jobs --all --state "$@") || return
  grep -oE '"id": *"[0-9a-z]+"' <<< "$listing" | cut -d '"' -f 4
}

# The job of a file that has been edited or removed must not delay the others. So each active job gets the lowest priority,
# until `submit` reattaches to it.
priority_directory=$state_directory/priorities
mkdir -p "$priority_directory"

has_current_jobs_in_state() {
  local id retry_seconds=20
  grep -qE "\"$1\": *[1-9]" "$worker_list" || return 1
  for id in $(list_job_ids "$1"); do [ -s "$priority_directory/$id" ] || return 0; done
  return 1
}

# `submit` leaves a lost layer to `resume`, since its disk may be mounted late. No disk of this batch is.
resume_jobs_with_lost_layers() {
  local id retry_seconds=20
  grep -qE '"paused": *[1-9]' "$worker_list" || return 0
  for id in $(list_job_ids paused --lost); do retry_command resume "$id" > /dev/null || true; done
}

# `submit` waits through outages.
signal_outage() {
  until update_worker_list 20 2> /dev/null; do sleep 1; done
  local last_progress_time=$SECONDS
  while sleep 5 && update_worker_list "$MAX_OUTAGE_SECONDS"; do
    resume_jobs_with_lost_layers
    # The next allocation has the data of every node, which paused jobs may need.
    if ! has_current_jobs_in_state paused || has_current_jobs_in_state running; then last_progress_time=$SECONDS; fi
    [ $((SECONDS - last_progress_time)) -lt "$MAX_OUTAGE_SECONDS" ] || { kill -USR1 $$; return; }
  done
  kill -USR2 $$
}

# The leader refuses a job that does not fit the workers that it knows. Sets worker_count, or fails if the cluster does
# not start.
wait_for_workers() {
  local listing index deadline=$((SECONDS + MAX_OUTAGE_SECONDS))
  while true; do
    listing=$(retry_command workers)
    worker_count=0
    for index in $(grep -oE '"name": *"node[0-9]+"' <<< "$listing" | tr -dc '0-9\n'); do
      if [ "$index" -lt "$node_count" ]; then
        worker_count=$((worker_count + 1))
      else
        retry_command forget "node$index" # Otherwise a job that needs its memory or files would wait for it.
      fi
    done
    [ "$worker_count" -lt "$node_count" ] && [ $SECONDS -lt $deadline ] || return 0
    sleep 1
  done
}

# A job that was refused before all nodes had registered may fit now. Sets has_failed_resume.
resume_refused_jobs() {
  local id ids count_path=$state_directory/worker-count
  has_failed_resume=false
  [ "$(cat "$count_path" 2> /dev/null)" != "$worker_count" ] || return 0
  rm -f "$count_path" # Until all are resumed, the jobs' refusals are for different counts.
  ids=$(list_job_ids refused)
  for id in $ids; do
    retry_command resume "$id" > /dev/null || has_failed_resume=true
  done
  "$has_failed_resume" || echo "$worker_count" > "$count_path"
}

lower_priorities() {
  local id ids priority
  ids=$(list_job_ids active)
  for id in $ids; do
    if [ ! -s "$priority_directory/$id" ]; then
      priority=$(retry_command status "$id" | grep -oE '"priority": *-?[0-9]+') || continue
      echo "${priority##*[: ]}" > "$priority_directory/$id"
    fi
    sync "$priority_directory/$id" "$priority_directory" "$state_directory"
    retry_command priority "$id" -1000000 > /dev/null 2>&1 || true # The job may have ended.
  done
}

restore_priorities() {
  local line id
  while IFS= read -r line; do
    printf '%s\n' "$line" >&2
    [[ $line =~ \ is\ job\ ([0-9a-z]+)$ ]] && id=${BASH_REMATCH[1]} && [ -s "$priority_directory/$id" ] || continue
    if retry_command priority "$id" "$(< "$priority_directory/$id")" > /dev/null 2>&1; then rm "$priority_directory/$id"; fi
  done
}

submit_batch() {
  local exit_code=0
  wait_for_workers
  resume_refused_jobs
  lower_priorities
  set -o pipefail
  paulimesh submit "$job_directory" --output-directory "$result_directory" --timeout 300 --cluster "$cluster" 2>&1 >&3 |
    restore_priorities || exit_code=$?
  # The next allocation may have the nodes without which a job was refused.
  if [ "$exit_code" -ne 0 ] && [ "$worker_count" -lt "$node_count" ] && [ -n "$(retry_seconds=20 list_job_ids refused)" ]; then
    kill -USR1 $$
  elif [ "$exit_code" -ne 0 ] && "$has_failed_resume"; then
    kill -USR1 $$
  elif [ "$exit_code" -eq 1 ] && grep -qE '"state": *"down"' <<< "$(retry_seconds=20 retry_command workers)"; then
    kill -USR1 $$ # `submit` times out if a large job file needs a copy on the lost node.
  fi
  return "$exit_code"
} 3>&1

requeue_batch() {
  trap '' USR1 USR2 # The time limit may coincide with an outage.
  [ "$1" = unreachable ] || paulimesh save --timeout 60 --cluster "$cluster" || true
  # One line for each allocation of this Slurm job, after one for the state without progress.
  local history=$state_directory/progress-$SLURM_JOB_ID
  [ -e "$history" ] || cksum < /dev/null > "$history"
  list_saved_progress | cksum >> "$history"
  if [ "$(tail -n 3 "$history" | grep -cxF "$(tail -n 1 "$history")")" -eq 3 ]; then
    echo "not requeued: two allocations finished no point and saved no layer; raise --time or --nodes" >&2
  elif [ "${SLURM_RESTART_COUNT:-0}" -ge "$MAX_REQUEUE_COUNT" ]; then
    echo "not requeued: MAX_REQUEUE_COUNT is $MAX_REQUEUE_COUNT; repeat the sbatch command to continue" >&2
  else
    scontrol requeue "$SLURM_JOB_ID"
  fi
  exit 1
}

# Without cgroups, Slurm does not end a process whose parent has exited.
terminate_process_tree() {
  local pid
  kill -STOP "$1" || return 0
  for pid in $(pgrep -P "$1"); do terminate_process_tree "$pid"; done
  kill -TERM "$1" && kill -CONT "$1" || true
} 2> /dev/null

trap 'requeue_batch reachable' USR1
trap 'requeue_batch unreachable' USR2
# In the background, since the shell runs a trap only between commands.
submit_batch &
submit_pid=$!
signal_outage &
monitor_pid=$!
trap 'terminate_process_tree "$submit_pid"; terminate_process_tree "$monitor_pid"' EXIT
wait "$submit_pid"
