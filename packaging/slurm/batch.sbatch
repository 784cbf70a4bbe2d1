#!/bin/bash
#SBATCH --nodes=16 --exclusive --mem=0 --no-kill --requeue --open-mode=append --signal=B:USR1@60
#
# Usage: sbatch batch.sbatch JOB_DIRECTORY RESULT_DIRECTORY STATE_DIRECTORY
# Runs the job files on a cluster of the allocation's nodes, and writes each result when its job ends. Before the time
# limit, or when the cluster has been unreachable or paused for MAX_OUTAGE_SECONDS (default: 300), it requeues itself,
# and the next allocation continues from the saved layers in STATE_DIRECTORY. It stops requeuing after two allocations in a
# row that saved nothing, and after MAX_REQUEUE_COUNT (default: 20, or 5 on one node) requeues.
set -eu
unset PAULIMESH_TOKEN # It belongs to another cluster, and would override the token of this one.
usage="usage: sbatch batch.sbatch JOB_DIRECTORY RESULT_DIRECTORY STATE_DIRECTORY"
job_directory=${1:?$usage} result_directory=${2:?$usage} state_directory=${3:?$usage}
mkdir -p "$state_directory"
case $(stat --file-system --format=%T "$state_directory") in tmpfs | ramfs)
  echo "$state_directory is in memory; STATE_DIRECTORY must be on a disk that all nodes share" >&2
  exit 2
esac

# The machines are named by their index, so other nodes can take over their data. The one etcd member runs on the node of
# this script, without which the batch ends anyway.
deployment=$state_directory/deployment.json
scontrol show hostnames | awk '
  NR == 1 { printf "{\"defaults\": {\"data_directory\": \"data\"}, \"machines\": [\n" }
  { printf "%s{\"name\": \"node%d\", \"host\": \"%s\", \"roles\": [%s\"worker\"]}\n",
      (NR > 1 ? "," : ""), NR - 1, $1, (NR == 1 ? "\"etcd\", \"coordinator\", " : "") }
  END { print "]}" }' > "$deployment"
rm -rf "$state_directory/credentials/machines" # A certificate names its host.
cluster=$(paulimesh credentials "$deployment")

# A supervisor that a signal has killed, such as the OOM killer's, is restarted.
srun --ntasks-per-node=1 --cpu-bind=none --no-kill --wait=0 --kill-on-bad-exit=0 \
  sh -c 'while paulimesh machine start "$0" --name "node$SLURM_NODEID"; [ $? -gt 128 ]; do sleep 1; done' "$deployment" &

# Omits the jobs of edited and removed files.
list_saved_progress() {
  local line
  {
    paulimesh jobs --all --json --timeout 20 --cluster "$cluster" |
      grep -oE '"id": *"[0-9a-z]+"|"(saved_layer|finished_run_count)": *[0-9]*' | paste - - - |
      grep -E ': *[1-9]' || true
    # saved_layer is null on one node, although the next allocation continues from the single copy.
    grep -so '"checkpoint_committed".*' "$state_directory/data/node0/logs/node0-coordinator.log" | sort -u
  } | while IFS= read -r line; do
    [[ $line =~ \"(id|job)\":\ *\"([0-9a-z]+)\" && -s $priority_directory/${BASH_REMATCH[2]} ]] || echo "$line"
  done
}

node_count=$(scontrol show hostnames | wc -l)
worker_list=$state_directory/workers.json
: > "$worker_list"
update_worker_list() { paulimesh workers --json --timeout "$1" --cluster "$cluster" > "$worker_list"; }
retry_seconds=300
retry_command() { paulimesh "$@" --json --timeout "$retry_seconds" --cluster "$cluster"; }
list_job_ids() {
  local listing
  listing=$(retry_command jobs --all --state "$1") || return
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

# `submit` waits through outages.
signal_outage() {
  until update_worker_list 20 2> /dev/null; do sleep 1; done
  local last_progress_time=$SECONDS
  while sleep 5 && update_worker_list "${MAX_OUTAGE_SECONDS:-300}"; do
    # The next allocation has the data of every node, which paused jobs may need.
    if ! has_current_jobs_in_state paused || has_current_jobs_in_state running; then last_progress_time=$SECONDS; fi
    [ $((SECONDS - last_progress_time)) -lt "${MAX_OUTAGE_SECONDS:-300}" ] || break
  done
  kill -USR1 $$
}

# The leader refuses a job that does not fit the workers that it knows. Sets worker_count, or fails if the cluster does
# not start.
wait_for_workers() {
  local listing deadline=$((SECONDS + ${MAX_OUTAGE_SECONDS:-300}))
  while true; do
    listing=$(retry_command workers)
    worker_count=$(grep -oE '"name": *"node[0-9]+"' <<< "$listing" | wc -l)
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
  trap '' USR1 # The time limit may coincide with an outage.
  # One line for each allocation of this Slurm job, after one for the state without progress.
  local history=$state_directory/progress-$SLURM_JOB_ID
  [ -e "$history" ] || cksum < /dev/null > "$history"
  list_saved_progress | cksum >> "$history"
  if [ "$(tail -n 3 "$history" | grep -cxF "$(tail -n 1 "$history")")" -eq 3 ]; then
    echo "not requeued: two allocations finished no point and saved no layer; raise --time or --nodes" >&2
  elif [ "${SLURM_RESTART_COUNT:-0}" -ge "${MAX_REQUEUE_COUNT:=$((node_count > 1 ? 20 : 5))}" ]; then
    echo "not requeued: MAX_REQUEUE_COUNT is $MAX_REQUEUE_COUNT; repeat the sbatch command to continue" >&2
  else
    scontrol requeue "$SLURM_JOB_ID"
  fi
  exit 1
}
trap requeue_batch USR1
# In the background, since the shell runs a trap only between commands.
submit_batch &
submit_pid=$!
signal_outage &
monitor_pid=$!
trap 'kill "$submit_pid" "$monitor_pid" 2>/dev/null || true' EXIT
wait "$submit_pid"
