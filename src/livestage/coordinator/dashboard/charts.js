// The loss and the times of the steps, from the points of /v1/curve, and the results of /v1/validations.

import { createElement, getElement, setContent } from "./dom.js";
import { formatDateTime, formatInteger, formatNumber, formatSeconds } from "./format.js";

const TREND_WINDOW_SHARE = 0.04;
const MIN_DURATION_S = 0.001;
const MAX_MARKER_COUNT = 256;
const SERIES_COLORS = ["amber", "purple", "green", "red"];

const formatSteps = (first, last) =>
  (first === last ? `Step ${formatInteger(first)}` : `Steps ${formatInteger(first)} to ${formatInteger(last)}`);

// Return about `count` intervals with round ends that cover the range.
function listTicks(low, high, count, minSpacing) {
  const minimumSpacing = Math.max(minSpacing, (high - low || Math.abs(high) || 1) / count);
  const magnitude = 10 ** Math.floor(Math.log10(minimumSpacing));
  const spacing = magnitude * [1, 2, 5, 10, 20].find((factor) => factor * magnitude >= minimumSpacing);
  const first = Math.floor(low / spacing);
  const length = Math.max(2, Math.ceil(high / spacing) - first + 1);
  return Array.from({ length }, (_, index) => (first + index) * spacing);
}

// Each point has x, a title, and y, which a point of the band alone lacks, beside low and high. Each of `series` has a style and markers,
// which are points without low and high. The axes cover them all.
function drawChart(id, points, { labelsX, formatY, tickCount, minSpacing = 0, series = [] }) {
  const all = [...points, ...series.flatMap(({ markers }) => markers)];
  const [minX, maxX] = [Math.min, Math.max].map((select) => select(...all.map(({ x }) => x)));
  if (!(minX < maxX)) return setContent(id, createElement("p", {}, "Not enough steps yet."));
  const values = all.flatMap(({ y, low = y, high = y }) => [y, low, high]).filter(Number.isFinite);
  const ticks = listTicks(Math.min(...values), Math.max(...values), tickCount, minSpacing);
  const scaleX = (x) => (x - minX) / (maxX - minX);
  const scaleY = (y) => 1 - Math.max(0, y - ticks[0]) / (ticks.at(-1) - ticks[0]);
  const listCoordinates = (field, items = points) =>
    items.filter((point) => point[field] !== undefined).map((point) => `${scaleX(point.x)},${scaleY(point[field])}`);
  // A point's readout reaches halfway to each adjacent point.
  const edges = [...points.map(({ x }, index) => scaleX((x + (points[index - 1]?.x ?? x)) / 2)), scaleX(points.at(-1)?.x)];
  const svg = createElement("svg", { viewBox: "0 0 1 1", preserveAspectRatio: "none" },
    ...ticks.map(scaleY).map((y) => createElement("polyline", { class: "grid", points: `0,${y} 1,${y}` })),
    createElement("polygon", { class: "band", points: [...listCoordinates("low"), ...listCoordinates("high").reverse()] }),
    createElement("polyline", { class: "line", points: listCoordinates("y").join(" ") }),
    ...points.map((point, index) => createElement("rect", { class: "readout", x: edges[index], width: Math.max(0, edges[index + 1] - edges[index]), height: 1 },
      createElement("title", {}, point.title))),
    ...series.flatMap(({ style, markers }) => [
      createElement("polyline", { class: "series", style, points: listCoordinates("y", markers) }),
      // The round cap of a line without length stays a circle when the chart is stretched.
      ...markers.map((marker) => createElement("polyline", { class: "dot", style, points: listCoordinates("y", [marker, marker]) },
        createElement("title", {}, marker.title)))]));
  const createAxis = (name, labels) =>
    createElement("div", { class: name }, ...labels.map((text) => createElement("span", {}, text)));
  setContent(id, createAxis("axis-y", ticks.map(formatY)), svg, createAxis("axis-x", labelsX));
}

// The window ends at its step, so that the line shows no change before the loss does.
// It narrows at the start, where the loss falls fastest.
function computeTrend(values) {
  return values.map((_, index) => {
    const earlierCount = Math.min(index >> 1, Math.floor(TREND_WINDOW_SHARE * values.length));
    const window = values.slice(index - earlierCount, index + 1);
    return window.reduce((sum, value) => sum + value) / window.length;
  });
}

const getSeriesStyle = (index) => `--accent: var(--${SERIES_COLORS[index % SERIES_COLORS.length]})`;
const formatValue = (value) => value?.toPrecision(4) ?? "not finite";
const formatTick = (value) => Number(value.toPrecision(6)).toString();

// `dataSets` has each name's validation results. A long series is thinned, and keeps its last result.
function createSeries(dataSets, getValue, transform) {
  return dataSets.map((results, index) => {
    const finite = results.filter((result) => Number.isFinite(transform(getValue(result) ?? NaN)));
    const stride = Math.ceil(finite.length / MAX_MARKER_COUNT);
    const markers = finite.filter((_, offset) => (finite.length - 1 - offset) % stride === 0).map((result) => ({
      x: result.step,
      y: transform(getValue(result)),
      title: `${result.name}, step ${formatInteger(result.step)}: ${formatValue(getValue(result))}`,
    }));
    return { style: getSeriesStyle(index), markers };
  });
}

function listStepLabels(series, trainingSteps = []) {
  const steps = [...trainingSteps, ...series.flatMap(({ markers }) => markers.map(({ x }) => x))];
  return [Math.min(...steps), Math.max(...steps)].map((step) => `step ${formatInteger(step)}`);
}

function drawMetrics(dataSets, latestResults) {
  setContent("validation-results", ...latestResults.map(({ name, step, loss, metrics }, index) =>
    createElement("li", { style: getSeriesStyle(index) },
      createElement("span", { class: "marker" }),
      `Validation on ${name} at step ${formatInteger(step)}: `
        + Object.entries({ loss, ...metrics }).map(([key, value]) => `${key} ${formatValue(value)}`).join(", "))));
  const names = [...new Set(latestResults.flatMap(({ metrics }) => Object.keys(metrics)))];
  setContent("metric-name", ...names.map((name) => createElement("option", { "data-key": name }, name)));
  getElement("metrics").hidden = !names.length;
  const selectedName = getElement("metric-name").value;
  const series = createSeries(dataSets, ({ metrics }) => metrics[selectedName], Number);
  if (names.length) drawChart("metric-chart", [], { labelsX: listStepLabels(series), formatY: formatTick, tickCount: 3, series });
}

function drawLoss(curve, isLogarithmic, dataSets) {
  const [transform, invert] = isLogarithmic ? [Math.log10, (value) => 10 ** value] : [Number, Number];
  const samples = curve.filter((point) => point.mean_loss !== null && (!isLogarithmic || point.min_loss > 0));
  const means = samples.map((point) => transform(point.mean_loss));
  const points = computeTrend(means).map((y, index) => {
    const { step, step_count, min_loss, max_loss, mean_loss, unix_time } = samples[index];
    const title = `${formatSteps(step, step + step_count - 1)}, ${formatDateTime(unix_time)}: ${mean_loss.toPrecision(4)}`
      + (step_count > 1 ? ` on average, at most ${max_loss.toPrecision(4)}` : "");
    return { x: step, y, low: transform(min_loss), high: transform(max_loss), title };
  });
  const steps = samples.length ? [samples[0].step, samples.at(-1).step + samples.at(-1).step_count - 1] : [];
  const series = createSeries(dataSets, ({ loss }) => loss, transform);
  drawChart("loss-chart", points, {
    series,
    labelsX: listStepLabels(series, steps),
    formatY: (value) => (isLogarithmic ? formatNumber(invert(value)) : formatTick(value)),
    tickCount: 6,
  });
}

// Each point spans the time from the commit before it to its last one. The `gapS` since the newest commit follows.
// Steps that the leader has not read yet count with their mean interval, which is a lower bound.
// The axis is logarithmic, so that an outage leaves slow steps visible.
function drawIntervals(curve, gapS) {
  const spans = curve.map((point, index) => {
    const previous = curve[index - 1];
    const start = previous?.last_unix_time ?? point.unix_time;
    const leadS = previous ? (point.unix_time - start) / (point.step - previous.step - previous.step_count + 1) : 0;
    const intervalS = Math.max(point.max_interval_s, leadS, MIN_DURATION_S);
    const title = `${formatSteps(point.step, point.step + point.step_count - 1)}, ${formatDateTime(point.last_unix_time)}: `
      + `${point.max_step_s ? `${formatSeconds(point.max_step_s)} for a step, ` : ""}${formatSeconds(intervalS)} between commits`;
    return { start, end: point.last_unix_time, intervalS, stepS: point.max_step_s, title };
  }).filter(({ start, end }) => start < end);
  const last = spans.at(-1);
  if (gapS > last?.intervalS) {
    spans.push({ start: last.end, end: last.end + gapS, intervalS: gapS, title: `No commit for ${formatSeconds(gapS)}` });
  }
  const points = spans.flatMap(({ start, end, intervalS, stepS, title }) => {
    const y = stepS ? Math.log10(Math.max(stepS, MIN_DURATION_S)) : undefined;
    return [start, end].map((x) => ({ x, y, low: -Infinity, high: Math.log10(intervalS), title }));
  });
  const [start, end] = [spans[0]?.start, spans.at(-1)?.end];
  const labelsX = spans.length ? [start, (start + end) / 2, end].map(formatDateTime) : [];
  drawChart("step-time-chart", points, { labelsX, formatY: (value) => formatSeconds(10 ** value), minSpacing: 1, tickCount: 6 });
  const readShare = points.length ? computeReadShare(curve) : 1;
  setContent("longest-interval", points.length
    && `${readShare < 1 ? "at least " : ""}${formatSeconds(Math.max(...spans.map(({ intervalS }) => intervalS)))}`);
  setContent("curve-progress", readShare < 1
    && `Reading the log: ${Math.floor(100 * readShare)}%. Stalls and loss spikes may still be missing.`);
}

function computeReadShare(curve) {
  const stepCount = curve.at(-1).step + curve.at(-1).step_count - curve[0].step;
  return curve.reduce((sum, point) => sum + point.step_count, 0) / stepCount;
}

// The seasonal naive forecast of `validate --follow` is a curve of its own.
function addBaselines(results) {
  return results.concat(results.filter(({ metrics }) => "seasonal_mae" in metrics).map(({ name, step, metrics }) => (
    { name: `${name} (seasonal naive)`, step, loss: metrics.seasonal_mae, metrics: { mae: metrics.seasonal_mae } })));
}

export function renderCharts(curve, isLogarithmic, validations = [], firstStep = 0, gapS = 0) {
  const sorted = addBaselines(validations).toSorted((a, b) => a.step - b.step);
  const groups = [...Map.groupBy(sorted, ({ name }) => name).values()];
  const dataSets = groups.map((results) => results.filter(({ step }) => step >= firstStep));
  drawLoss(curve, isLogarithmic, dataSets);
  drawMetrics(dataSets, groups.map((results) => results.at(-1)));
  drawIntervals(curve, gapS);
}

// A touch screen shows no tooltip.
for (const figure of document.querySelectorAll("figure")) {
  figure.addEventListener("click", ({ target }) => setContent("readout", target.querySelector(":scope > title")?.textContent));
}
