import {createElement, updateChildren} from "./elements.js";
import {renderJobPanel} from "./job_panel.js";
import {createActiveJobTable, createRecentJobTable, createWorkerTable, isActive} from "./tables.js";

const REFRESH_INTERVAL_MS = 1500;
const REQUEST_TIMEOUT_MS = 10000;
const ACTIVE_JOB_LIMIT = 5000;  // The API's maximum page size.
const RECENT_JOB_LIMIT = 50;
const TOKEN_KEY = "paulimesh-token";

const getElement = (id) => document.getElementById(id);

let refreshTimer;
let refreshNumber = 0;  // A response is discarded if a later refresh has started, such as after signing out.
let finishedProgress = {key: "", document: null};  // The values of a finished job are fetched once.
let shownJob = null;

async function sendRequest(path, options = {}) {
  const response = await fetch(`v1/${path}`, {
    headers: {Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}`},
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    ...options,
  });
  if (!response.ok) throw Object.assign(new Error((await response.json()).error.message), {status: response.status});
  return response;
}

const fetchJson = async (path, options) => (await sendRequest(path, options)).json();

// Fetches the job in the URL fragment, or by default the oldest running job.
async function fetchSelectedJob(activeJobs) {
  const id = location.hash.slice(1) || activeJobs.findLast((job) => job.state === "running")?.id;
  if (!id) return {};
  const path = `jobs/${encodeURIComponent(id)}`;
  try {
    const job = await fetchJson(path);
    if (isActive(job)) return {job, progress: await fetchJson(`${path}/progress`)};
    const key = `${job.id} ${job.finished_at}`;
    if (finishedProgress.key !== key) finishedProgress = {key, document: await fetchJson(`${path}/progress`)};
    return {job, progress: finishedProgress.document};
  } catch (error) {
    return {errorMessage: `Job ${id}: ${error.message}`};
  }
}

// Returns the query for the search field: words that start with # are tags, and the rest is part of the name.
function formatSearchQuery() {
  const words = getElement("search").value.split(/\s+/).filter(Boolean);
  const tags = words.filter((word) => word.startsWith("#")).map((word) => word.slice(1)).filter(Boolean);
  const name = words.filter((word) => !word.startsWith("#")).join(" ");
  return new URLSearchParams(Object.entries({name, tags: tags.join(",")}).filter(([, value]) => value));
}

async function fetchSnapshot() {
  const query = formatSearchQuery();
  const [account, cluster, active, recent] = await Promise.all([
    fetchJson("whoami"),
    fetchJson("cluster"),
    fetchJson(`jobs?state=active&limit=${ACTIVE_JOB_LIMIT}&${query}`),
    fetchJson(`jobs?limit=${RECENT_JOB_LIMIT}&${query}`),
  ]);
  return {account, cluster, activeJobs: active.jobs, recentJobs: recent.jobs, ...await fetchSelectedJob(active.jobs)};
}

function showError(message) {
  Object.assign(getElement("error"), {textContent: message, hidden: !message});
}

function showView(isSignedIn) {
  getElement("sign-in").hidden = isSignedIn;
  for (const id of ["dashboard", "account", "summary"]) getElement(id).hidden = !isSignedIn;
}

function renderSnapshot({account, cluster, activeJobs, recentJobs, job, progress, errorMessage}) {
  const {running, queued, paused} = cluster.job_counts;
  const upCount = cluster.workers.filter((worker) => worker.state === "up").length;
  getElement("summary").textContent = `${running} running, ${queued} queued, ${paused} paused · ` +
      `${upCount} of ${cluster.workers.length} workers up · leader ${cluster.leader}`;
  const hasSearch = String(formatSearchQuery()) !== "";
  getElement("user-name").textContent = account.user;
  updateChildren(getElement("active-jobs"), [createActiveJobTable(activeJobs, hasSearch)]);
  updateChildren(getElement("workers"), [createWorkerTable(cluster.workers)]);
  updateChildren(getElement("recent-jobs"), [createRecentJobTable(recentJobs, hasSearch)]);
  getElement("job").hidden = !job;
  shownJob = job;
  if (job) renderJobPanel(job, progress);
  showError(errorMessage ?? "");
  showView(true);
}

function signOut(message) {
  sessionStorage.removeItem(TOKEN_KEY);
  ++refreshNumber;
  clearTimeout(refreshTimer);
  showError(message);
  showView(false);
}

async function refreshPage() {
  clearTimeout(refreshTimer);
  if (!sessionStorage.getItem(TOKEN_KEY)) return showView(false);
  const number = ++refreshNumber;
  const {snapshot, error} = await fetchSnapshot().then((snapshot) => ({snapshot}), (error) => ({error}));
  if (number !== refreshNumber) return;
  if (error?.status === 401) return signOut(error.message);
  if (!document.hidden) refreshTimer = setTimeout(refreshPage, REFRESH_INTERVAL_MS);
  getElement("dashboard").classList.toggle("stale", Boolean(error));
  if (error) return showError(`The cluster is unavailable, and this page is out of date: ${error.message}`);
  renderSnapshot(snapshot);
}

async function cancelJob() {
  const job = shownJob;
  if (!confirm(`Cancel the job ${job.name || job.id}?`)) return;
  try {
    await fetchJson(`jobs/${encodeURIComponent(job.id)}/cancel`, {method: "POST", body: "{}"});
    location.hash = encodeURIComponent(job.id);
    refreshPage();
  } catch (error) {
    alert(`The job was not cancelled: ${error.message}`);
  }
}

// Saves the server's own text, since parsing would round counts above 2^53 and reorder numeric parameter names.
async function downloadResult() {
  const job = shownJob;
  try {
    const response = await sendRequest(`jobs/${encodeURIComponent(job.id)}/progress`, {signal: null});
    const href = URL.createObjectURL(await response.blob());
    createElement("a", {href, download: `${job.id}.json`}).click();
    setTimeout(() => URL.revokeObjectURL(href), REQUEST_TIMEOUT_MS);
  } catch (error) {
    alert(`The result was not downloaded: ${error.message}`);
  }
}

getElement("cancel-job").addEventListener("click", cancelJob);
getElement("download-result").addEventListener("click", downloadResult);
getElement("search").addEventListener("input", refreshPage);
getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem(TOKEN_KEY, getElement("token").value.trim());
  event.target.reset();
  refreshPage();
});
getElement("sign-out").addEventListener("click", () => signOut(""));
document.addEventListener("visibilitychange", refreshPage);
window.addEventListener("hashchange", () => {
  window.scrollTo(0, 0);
  refreshPage();
});
refreshPage();
