// The loss and the time between commits, from the points of /v1/curve.

import { createElement, setContent } from "./dom.js";
import { formatDateTime, formatInteger, formatNumber, formatSeconds } from "./format.js";

const TREND_WINDOW_SHARE = 0.04;

// Return about `count` intervals with round ends that cover the range.
function listTicks(low, high, count) {
  const minimumSpacing = (high - low || Math.abs(high) || 1) / count;
  const magnitude = 10 ** Math.floor(Math.log10(minimumSpacing));
  const spacing = magnitude * [1, 2, 5, 10, 20].find((factor) => factor * magnitude >= minimumSpacing);
  const first = Math.floor(low / spacing);
  const length = Math.max(2, Math.ceil(high / spacing) - first + 1);
  return Array.from({ length }, (_, index) => (first + index) * spacing);
}

// Each point has x, y, a title and, for the band, low and high.
function drawChart(id, points, { labelsX, formatY, tickCount, includedValues }) {
  if (points.length < 2) return setContent(id, createElement("p", {}, "Not enough steps yet."));
  const values = [...points.map((point) => point.y), ...includedValues];
  const ticks = listTicks(Math.min(...values), Math.max(...values), tickCount);
  const scaleX = (x) => (x - points[0].x) / (points.at(-1).x - points[0].x);
  const scaleY = (y) => 1 - (y - ticks[0]) / (ticks.at(-1) - ticks[0]);
  const listCoordinates = (field) => points.map((point) => `${scaleX(point.x)},${scaleY(point[field] ?? point.y)}`);
  const width = 1 / (points.length - 1);
  const svg = createElement("svg", { viewBox: "0 0 1 1", preserveAspectRatio: "none" },
    ...ticks.map(scaleY).map((y) => createElement("polyline", { class: "grid", points: `0,${y} 1,${y}` })),
    createElement("polygon", { class: "band", points: [...listCoordinates("low"), ...listCoordinates("high").reverse()] }),
    createElement("polyline", { class: "line", points: listCoordinates("y").join(" ") }),
    ...points.map((point) => createElement("rect", { class: "readout", x: scaleX(point.x) - width / 2, width, height: 1 },
      createElement("title", {}, point.title))));
  const createAxis = (name, labels) =>
    createElement("div", { class: name }, ...labels.map((text) => createElement("span", {}, text)));
  setContent(id, createAxis("axis-y", ticks.map(formatY)), svg, createAxis("axis-x", labelsX));
}

// The window is centered, and narrows at the start, where the loss falls fastest.
function computeTrend(values) {
  return values.map((_, index) => {
    const radius = Math.min(index >> 1, Math.floor(TREND_WINDOW_SHARE * values.length));
    const window = values.slice(index - radius, index + radius + 1);
    return window.reduce((sum, value) => sum + value) / window.length;
  });
}

function drawLoss(curve, isLogarithmic) {
  const [transform, invert] = isLogarithmic ? [Math.log10, (value) => 10 ** value] : [Number, Number];
  const samples = curve.filter((point) => point.mean_loss !== null && (!isLogarithmic || point.min_loss > 0));
  const means = samples.map((point) => transform(point.mean_loss));
  const points = computeTrend(means).map((y, index) => {
    const { step, min_loss, max_loss, mean_loss, unix_time } = samples[index];
    const title = `Step ${formatInteger(step)}, ${formatDateTime(unix_time)}: ${mean_loss.toPrecision(4)}`;
    return { x: step, y, low: transform(min_loss), high: transform(max_loss), title };
  });
  const steps = samples.length ? [samples[0].step, samples.at(-1).step + samples.at(-1).step_count - 1] : [];
  drawChart("loss-chart", points, {
    labelsX: steps.map((step) => `step ${formatInteger(step)}`),
    formatY: (value) => (isLogarithmic ? formatNumber(invert(value)) : Number(value.toPrecision(6)).toString()),
    tickCount: 6,
    includedValues: means,
  });
}

function drawIntervals(curve) {
  const points = curve.slice(1).map((point, index) => {
    const y = Math.max(0, point.unix_time - curve[index].unix_time) / (point.step - curve[index].step);
    return { x: point.step, y, title: `${formatDateTime(point.unix_time)}: ${formatSeconds(y)}` };
  });
  const labelsX = [curve[0], curve.at(-1)].map((point) => point && formatDateTime(point.unix_time));
  drawChart("step-time-chart", points, { labelsX, formatY: formatSeconds, tickCount: 2, includedValues: [0] });
}

export function renderCharts(curve, isLogarithmic) {
  drawLoss(curve, isLogarithmic);
  drawIntervals(curve);
}
