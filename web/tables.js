import {createElement, createProgressBar, createStateLabel, createTable} from "./elements.js";
import {formatBytes, formatCount, formatTime} from "./format.js";

const createJobLink = (job) => createElement("a", {href: `#${encodeURIComponent(job.id)}`}, job.name || job.id);
const formatLayer = (job) => `${formatCount(job.layer)} / ${formatCount(job.layer_count)}`;

// A job that has not started has no progress to show.
const createLayerCell = (job) => job.started_at ? createProgressBar(job.progress, 1, formatLayer(job)) : "";

// The message of a succeeded job starts with this text if its result has a warning.
const MISSED_TOLERANCE = "tolerance missed";
const describeState = ({state, message}) =>
    state === "succeeded" && message.startsWith(MISSED_TOLERANCE) ? MISSED_TOLERANCE : state;

const STATE_COLUMN = {title: "State", getCell: (row) => createStateLabel(describeState(row))};
const MESSAGE_COLUMN = {title: "Message", className: "wrapped", getCell: (row) => row.message};

export const JOB_COLUMNS = {
  name: {title: "Job", className: "wrapped", getCell: createJobLink},
  user: {title: "User", className: "wrapped", getCell: (job) => job.user},
  state: STATE_COLUMN,
  layer: {title: "Layer", getCell: createLayerCell},
  savedLayer: {title: "Saved layer", className: "numeric", getCell: (job) => String(job.saved_layer ?? "none")},
  termCount: {title: "Terms", className: "numeric", getCell: (job) => formatCount(job.term_count)},
  workerCount: {title: "Workers", className: "numeric", getCell: (job) => String(job.workers.length)},
  recoveryCount: {title: "Recoveries", className: "numeric", getCell: (job) => String(job.recovery_count)},
  submittedAt: {title: "Submitted", getCell: (job) => formatTime(job.submitted_at)},
  estimatedEnd: {title: "Estimated end", getCell: (job) => formatTime(job.estimated_end_at)},
  finishedAt: {title: "Finished", getCell: (job) => formatTime(job.finished_at)},
  message: MESSAGE_COLUMN,
};

const WORKER_COLUMNS = [
  {title: "Worker", getCell: (worker) => worker.name},
  {title: "Machine", getCell: (worker) => worker.machine},
  STATE_COLUMN,
  {
    title: "Threads in use",
    getCell: ({used_thread_count: used, thread_count: total}) => createProgressBar(used, total, `${used} / ${total}`),
  },
  {
    title: "Memory",
    getCell: ({memory_used_bytes: used, memory_bytes: total}) =>
        createProgressBar(used, total, `${formatBytes(used)} / ${formatBytes(total)}`),
  },
  {title: "Free disk", className: "numeric", getCell: (worker) => formatBytes(worker.disk_free_bytes)},
  {title: "Runs", className: "numeric", getCell: (worker) => String(worker.attempt_count)},
  MESSAGE_COLUMN,
];

const ACTIVE_STATES = ["paused", "running", "queued"];  // In display order.

export const isActive = (job) => ACTIVE_STATES.includes(job.state);

export function createActiveJobTable(jobs, hasSearch) {
  const {submittedAt, finishedAt, ...columns} = JOB_COLUMNS;
  const getRank = (job) => ACTIVE_STATES.indexOf(job.state);
  const sortedJobs = [...jobs].sort((left, right) =>
      getRank(left) - getRank(right) || right.priority - left.priority || left.submitted_at - right.submitted_at);
  return createTable(Object.values(columns), sortedJobs, `No ${hasSearch ? "matching " : ""}job is queued or running.`);
}

export function createRecentJobTable(jobs, hasSearch) {
  const {savedLayer, workerCount, estimatedEnd, ...columns} = JOB_COLUMNS;
  return createTable(Object.values(columns), jobs.filter((job) => !isActive(job)),
                     `No ${hasSearch ? "matching " : ""}job has finished recently.`);
}

export function createWorkerTable(workers) {
  return createTable(WORKER_COLUMNS, workers, "No worker has joined.");
}
