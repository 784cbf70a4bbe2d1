import {createChart} from "./chart.js";
import {createElement, updateChildren} from "./elements.js";
import {formatBytes, formatCompactCount, formatNumber} from "./format.js";
import {createMapCharts} from "./map_chart.js";
import {JOB_COLUMNS, isActive} from "./tables.js";

const MAX_SERIES_COUNT = 6;  // The number of series colours in style.css.

// Names the observable, cutoff and parameter values in which `point` differs from other points.
function describePoint(point, points) {
  const varies = (getField) => points.some((other) => getField(other) !== getField(point));
  const parts = [];
  if (varies((other) => other.observable)) parts.push(point.observable);
  if (!("stop_reason" in point) && varies((other) => other.cutoff)) parts.push(`cutoff ${point.cutoff.toExponential()}`);
  const names = Object.keys(point.parameters ?? {}).filter((name) => varies((other) => other.parameters[name]));
  return [...parts, ...names.slice(0, 3).map((name) => `${name} = ${formatNumber(point.parameters[name])}`)];
}

// The lists of a job with a tolerance end in null for the repetitions that are not known.
const selectComputed = (values) => values.filter((value) => value !== null);

// Returns one point with the values of the consecutive `points` that are the output steps of one time series.
function joinOutputSteps(points, outputRepetitions) {
  const isStarted = (_, index) => points[index].steps.length > 0;
  const startedPoints = points.filter(isStarted);
  const repetitions = outputRepetitions.filter(isStarted);
  const [first] = points;
  const joinRows = (key) => first[key] && first.values.map((_, state) => startedPoints.map((point) => point[key][state][0]));
  const countTrusted = (_, state) => {
    const index = startedPoints.findIndex((point) => point.trusted_repetitions[state] === 0);
    return index < 0 ? repetitions.at(-1) : repetitions[index - 1] ?? Math.min(repetitions[0] - 1, 0);
  };
  return {
    ...first,
    // With several output steps, the last parameter is their time or repetition.
    parameters: Object.fromEntries(Object.entries(first.parameters).slice(0, points.length > 1 ? -1 : undefined)),
    values: joinRows("values"),
    estimates: joinRows("estimates"),
    errors: joinRows("errors"),
    trusted_repetitions: first.trusted_repetitions?.map(countTrusted),
    steps: startedPoints.map((point) => point.steps[0]),
    repetitions,
    repetitionCount: outputRepetitions.at(-1),
  };
}

// Returns a point for each time series, with the `repetitions` of its steps and the job's `repetitionCount` so far.
function listTimeSeries({points = [], output_repetitions: outputRepetitions}) {
  if (!outputRepetitions) {
    return points.map((point) =>
        ({...point, repetitions: point.values[0].map((_, index) => index + 1), repetitionCount: point.values[0].length}));
  }
  const {length} = outputRepetitions;
  return Array.from({length: points.length / length}, (_, index) =>
      joinOutputSteps(points.slice(index * length, (index + 1) * length), outputRepetitions));
}

function renderCharts(result) {
  const {tolerance, convergence} = result;
  const points = listTimeSeries(result);
  const valueSeries = [];
  const shownRuns = [];
  const startedPoints = points.filter((point) => point.steps.length > 0);
  // A band for each cutoff would hide the others.
  const finestCutoff = convergence ? startedPoints.reduce((least, point) => Math.min(least, point.cutoff), Infinity) : Infinity;
  for (const point of startedPoints.slice(0, MAX_SERIES_COUNT)) {
    const {steps, repetitions, repetitionCount} = point;
    const parts = describePoint(point, points);
    const hasBand = point.errors && point.cutoff <= finestCutoff;
    shownRuns.push({label: parts.join(", "), steps, repetitions, repetitionCount});
    (point.estimates ?? point.values).forEach((values, state) => valueSeries.push({
      label: [...parts, ...(point.values.length > 1 ? [`state ${state}`] : [])].join(", "),
      repetitions,
      values: selectComputed(values),
      errors: hasBand ? selectComputed(point.errors[state]) : undefined,
      trotterErrors: selectComputed(point.trotter_errors?.[state] ?? []),
      trustedCount: hasBand ? point.trusted_repetitions[state] : Infinity,
    }));
  }
  const shownSeries = valueSeries.slice(0, MAX_SERIES_COUNT);
  const trustedCount = Math.min(...shownSeries.map((line) => line.trustedCount));
  const listStepSeries = (getValue) => shownRuns.map((run) => ({...run, values: run.steps.map(getValue)}));
  const repetitionCount = Math.max(...shownRuns.map((run) => run.repetitionCount));
  const xAxis = {repetitionCount, timeStep: result.model?.time_step};
  updateChildren(document.getElementById("job-charts"), shownRuns.length === 0 ? [] : [
    createChart("Value", shownSeries, xAxis, formatNumber, trustedCount),
    createChart("Terms", listStepSeries((step) => step.term_count), xAxis, formatCompactCount),
    createChart("Retained fraction of the squared norm", listStepSeries((step) => step.retained_fraction),
                xAxis, formatNumber),
    ...createMapCharts(points, result.model, Boolean(convergence)),
  ]);

  const seriesCount = startedPoints.reduce((count, point) => count + point.values.length, 0);
  const notes = [];
  if (seriesCount === 0) notes.push("No repetition is complete.");
  if (seriesCount > MAX_SERIES_COUNT) notes.push(`The first ${MAX_SERIES_COUNT} of ${seriesCount} series are shown.`);
  if (trustedCount < Infinity) notes.push(`The error is within ${tolerance} for ${Math.max(trustedCount, 0)} repetitions.`);
  if (startedPoints.some((point) => !point.errors && point.steps.at(-1).retained_fraction < 1)) {
    notes.push("These values have no error estimate.");
  }
  document.getElementById("job-chart-note").textContent = notes.join(" ");
}

// `job` is a status, and `progress` a result document with the repetitions completed so far.
export function renderJobPanel(job, progress) {
  const {name, message, workerCount, ...columns} = JOB_COLUMNS;
  const facts = [
    ...Object.values(columns).map((column) => [column.title, column.getCell(job)]),
    ["Runs", job.run_count > 1 && `${job.finished_run_count} / ${job.run_count}`],
    ["Memory", job.memory_bytes > 0 && formatBytes(job.memory_bytes)],
    ["Workers", job.workers.join(", ")],
    ["Tags", job.tags?.join(", ")],
    ["Id", job.id],
  ];
  updateChildren(document.getElementById("job-facts"), facts.filter(([, content]) => content).map(([title, content]) =>
      createElement("div", {}, createElement("dt", {}, title), createElement("dd", {}, content))));
  document.getElementById("job-title").textContent = job.name || job.id;
  Object.assign(document.getElementById("job-message"), {textContent: job.message, hidden: !job.message});
  document.getElementById("cancel-job").hidden = !isActive(job);
  document.getElementById("download-result").hidden = !progress.points;
  renderCharts(progress);
}
