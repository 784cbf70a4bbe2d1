import {createElement} from "./elements.js";
import {formatNumber} from "./format.js";

const WIDTH = 400;
const HEIGHT = 210;
const MARGIN = {left: 52, right: 14, top: 10, bottom: 36};

export function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

// Returns about five multiples of 1, 2 or 5 times a power of ten that enclose the interval.
function listTicks(minimum, maximum, minimumSpacing) {
  const span = Math.max(maximum - minimum, 1e-4 * Math.abs(maximum)) || 1;
  const power = 10 ** Math.floor(Math.log10(span / 5));
  const spacing = Math.max(minimumSpacing, power * [1, 2, 5, 10].find((factor) => factor * power >= span / 5));
  const last = Math.ceil(maximum / spacing);
  const first = Math.min(Math.floor(minimum / spacing), last - 1);
  return Array.from({length: last - first + 1}, (_, index) => (first + index) * spacing);
}

function createScale(ticks, start, end) {
  return (value) => start + (end - start) * (value - ticks[0]) / (ticks.at(-1) - ticks[0]);
}

// Returns the outline of the area within `errors` of `values`, as [repetition, value].
function listBandVertices({values, errors, repetitions}) {
  const listEdge = (sign) => values.map((value, index) => [repetitions[index], value + sign * errors[index]]);
  return errors ? [...listEdge(1), ...listEdge(-1).reverse()] : [];
}

// Returns the same for the sum of `errors` and `trotterErrors`, as far as the latter are known.
function listTrotterVertices({values, errors, repetitions, trotterErrors = []}) {
  const sums = trotterErrors.map((error, index) => error + errors[index]);
  return listBandVertices({values: values.slice(0, sums.length), errors: sums, repetitions});
}

// Plots each of `series`, {label, repetitions, values, errors, trotterErrors}, against the time, or without a positive
// `timeStep` against the repetition, and shades those after `trustedCount`. The errors are optional. The legend shows
// the latest values.
export function createChart(title, series, {repetitionCount, timeStep}, formatValue, trustedCount = Infinity) {
  const listLimits = (line) => [...listBandVertices(line), ...listTrotterVertices(line)].map(([, value]) => value);
  const values = series.flatMap((line) => [...line.values, ...listLimits(line)]);
  const minimum = values.reduce((left, right) => Math.min(left, right));
  const maximum = values.reduce((left, right) => Math.max(left, right));
  const [xTitle, xUnit] = timeStep > 0 ? ["Time", timeStep] : ["Repetition", 1];
  const xTicks = listTicks(0, repetitionCount * xUnit, timeStep > 0 ? 0 : 1);
  const yTicks = listTicks(minimum, maximum, values.every(Number.isInteger) ? 1 : 0);
  const scaleX = createScale(xTicks.map((tick) => tick / xUnit), MARGIN.left, WIDTH - MARGIN.right);
  const scaleY = createScale(yTicks, HEIGHT - MARGIN.bottom, MARGIN.top);
  const createText = (x, y, anchor, text) => createSvgElement("text", {x, y, "text-anchor": anchor}, text);

  const svg = createSvgElement("svg", {viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": title});
  if (trustedCount < repetitionCount) {
    const x = scaleX(Math.max(trustedCount + 0.5, 0));
    const height = HEIGHT - MARGIN.bottom - MARGIN.top;
    svg.append(createSvgElement("rect", {class: "untrusted", x, y: MARGIN.top, width: WIDTH - MARGIN.right - x, height}));
  }
  for (const tick of yTicks) {
    const y = scaleY(tick);
    svg.append(
        createSvgElement("line", {x1: MARGIN.left, x2: WIDTH - MARGIN.right, y1: y, y2: y}),
        createText(MARGIN.left - 6, y + 4, "end", formatValue(tick)));
  }
  const formatTick = timeStep > 0 ? formatNumber : String;
  svg.append(
      ...xTicks.map((tick) => createText(scaleX(tick / xUnit), HEIGHT - 20, "middle", formatTick(tick))),
      createText((MARGIN.left + WIDTH - MARGIN.right) / 2, HEIGHT - 4, "middle", xTitle));

  const legend = createElement("ul", {className: "legend"});
  series.forEach((line, index) => {
    const className = `series-${index}`;
    const points = line.values.map((value, valueIndex) => [scaleX(line.repetitions[valueIndex]), scaleY(value)]);
    const [cx, cy] = points.at(-1);
    for (const [vertices, bandClass] of [[listBandVertices(line), ""], [listTrotterVertices(line), " trotter-error"]]) {
      const band = vertices.map(([repetition, value]) => [scaleX(repetition), scaleY(value)]).join(" ");
      if (band) svg.append(createSvgElement("polygon", {class: className + bandClass, points: band}));
    }
    svg.append(
        createSvgElement("polyline", {class: className, points: points.join(" ")}),
        createSvgElement("circle", {class: className, cx, cy, r: 3}));
    let errorText = line.errors ? ` ± ${line.errors.at(-1).toExponential(1)}` : "";
    const describeEnd = ({length}) =>
        line.repetitions[length - 1] < repetitionCount ? ` at repetition ${line.repetitions[length - 1]}` : "";
    errorText += describeEnd(line.values);
    if (line.trotterErrors?.length) {
      errorText += `, Trotter error ${line.trotterErrors.at(-1).toExponential(1)}${describeEnd(line.trotterErrors)}`;
    }
    const text = [line.label, formatValue(line.values.at(-1)) + errorText].filter(Boolean).join(": ");
    legend.append(createElement("li", {className}, createElement("span", {}, text)));
  });
  return createElement("figure", {}, createElement("figcaption", {}, title), svg, legend);
}
