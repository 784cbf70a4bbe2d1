import {createSvgElement} from "./chart.js";
import {createElement} from "./elements.js";
import {formatNumber} from "./format.js";

// The names of the points of a map, as in python/paulimesh/result_tables.py.
const SITE_PATTERN = /^(.*\((?:site=|sites=\[\d+, ))(\d+)(\]?(?:, [^()]*)?\))$/;
const MAX_MAP_COUNT = 3;
const MAX_PANEL_COUNT = 6;  // Times of a lattice with several rows.
const MAX_LINE_COUNT = 40;  // Times of a chain.
const MAX_CELL_COUNT = 15000;
const WIDTH = 1200;
const LABEL_SIZE = 20;
const CHAIN_MARGIN = 90;

// Returns [name, the time series of each site] for each map, at its finest cutoff and first parameter point.
function listMaps(points, hasCutoffList) {
  const maps = new Map();
  for (const point of points) {
    const match = SITE_PATTERN.exec(point.observable);
    if (!match) continue;
    const name = `${match[1]}all${match[3]}`;
    if (!maps.has(name)) maps.set(name, new Map());
    const earlier = maps.get(name).get(Number(match[2]));
    const isFiner = hasCutoffList && point.steps.length > 0 && point.cutoff < earlier?.cutoff;
    if (!earlier || isFiner) maps.get(name).set(Number(match[2]), point);
  }
  return [...maps];
}

// Returns at most `maxCount` evenly spaced indices below `count`, with the last.
function selectIndices(count, maxCount) {
  const length = Math.min(count, maxCount);
  return Array.from({length}, (_, index) => Math.ceil((index + 1) * count / length) - 1);
}

function createMapChart(name, sites, siteCount, columnCount, timeStep) {
  const getValue = (site, index) => (sites.get(site)?.estimates ?? sites.get(site)?.values)?.[0][index] ?? null;
  const countValues = (point) => (point.estimates ?? point.values)[0].filter((value) => value !== null).length;
  const longest = [...sites.values()].reduce((left, right) => countValues(right) > countValues(left) ? right : left);
  const rowCount = siteCount / columnCount;
  const isChain = rowCount === 1;
  const maxTimeCount = Math.min(isChain ? MAX_LINE_COUNT : MAX_PANEL_COUNT, Math.ceil(MAX_CELL_COUNT / siteCount));
  const indices = selectIndices(countValues(longest), maxTimeCount);
  if (indices.length === 0) return [];
  const frames = indices.map((index) => Array.from({length: siteCount}, (_, site) => getValue(site, index)));
  const known = frames.flat().filter((value) => value !== null);
  const minimum = known.reduce((left, right) => Math.min(left, right));
  const maximum = known.reduce((left, right) => Math.max(left, right));
  // Values of both signs are measured from 0, and others from their minimum.
  const origin = minimum < 0 && maximum > 0 ? 0 : minimum;
  const range = Math.max(maximum - origin, origin - minimum) || 1;

  const panelWidth = WIDTH / MAX_PANEL_COUNT;
  const cellWidth = isChain ? (WIDTH - CHAIN_MARGIN) / columnCount : 0.92 * panelWidth / Math.max(rowCount, columnCount);
  const cellHeight = isChain ? Math.min(LABEL_SIZE, 240 / indices.length) : cellWidth;
  const height = LABEL_SIZE + cellHeight * (isChain ? indices.length : rowCount);
  const svg = createSvgElement("svg", {viewBox: `0 0 ${WIDTH} ${height}`, role: "img", "aria-label": name});
  frames.forEach((values, frame) => {
    const index = indices[frame];
    const [left, top] = isChain ? [CHAIN_MARGIN, frame * cellHeight] : [frame * panelWidth, LABEL_SIZE];
    const isTrusted = [...sites.values()].every((point) => !(point.errors?.[0][index] > 0) ||
        longest.repetitions[index] <= point.trusted_repetitions[0]);
    const label = `Time ${formatNumber(longest.repetitions[index] * timeStep)}${isTrusted ? "" : " *"}`;
    const group = createSvgElement("g", {});
    if (!isChain || (indices.length - 1 - frame) % Math.ceil(14 / cellHeight) === 0) {
      group.append(createSvgElement("text", isChain ? {x: 0, y: top + cellHeight / 2 + 4} : {x: left, y: 14}, label));
    }
    values.forEach((value, site) => {
      if (value === null) return;
      const cell = {
        class: value < origin ? "series-0" : "series-3",
        x: left + site % columnCount * cellWidth,
        y: top + Math.floor(site / columnCount) * cellHeight,
        width: cellWidth,
        height: cellHeight,
        "fill-opacity": (Math.abs(value - origin) / range).toFixed(3),
      };
      group.append(createSvgElement("rect", cell, createSvgElement("title", {}, `site ${site}: ${formatNumber(value)}`)));
    });
    svg.append(group);
  });
  const notes = [`From ${formatNumber(minimum)} (${minimum < origin ? "blue" : "blank"}) to ${formatNumber(maximum)} (red).`];
  if (longest.values.length > 1) notes.push("State 0 is shown.");
  if (longest.imaginary_values) notes.push("These are the real parts.");
  if (svg.textContent.includes("*")) notes.push("* The error exceeds the tolerance.");
  return [createElement("figure", {className: "map"}, createElement("figcaption", {}, name), svg,
                        createElement("p", {className: "note"}, notes.join(" ")))];
}

// Draws the first maps of `model` against time. `points` has one point for each time series, with its `repetitions`.
// The layers of a cubic lattice are drawn below each other.
export function createMapCharts(points, model, hasCutoffList) {
  if (!model) return [];
  const size = model.size ?? [model.sites ?? model.qubits];
  const siteCount = size.reduce((left, right) => left * right);
  return listMaps(points, hasCutoffList).filter(([, sites]) => sites.size === siteCount).slice(0, MAX_MAP_COUNT)
      .flatMap(([name, sites]) => createMapChart(name, sites, siteCount, size.at(-1), model.time_step));
}
