// A line chart of the last minutes, with a legend of the latest values.

import { clearedContext, colour, element, legendEntry } from "./dom.js";

export const longestSpanMs = 300_000;
const shortestSpanMs = 30_000;
const gapMs = 5000;
const height = 130;
const margin = { left: 36, top: 8, bottom: 18 };
const compact = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });

export class Chart {
  // Each series is [key of a point, label, colour name].
  constructor(card, series) {
    this.series = series;
    this.canvas = card.appendChild(element("canvas", ""));
    this.legend = card.appendChild(element("div", "legend"));
  }

  draw(points) {
    const latest = points.at(-1);
    const context = clearedContext(this.canvas, height);
    const spanMs = Math.max(shortestSpanMs, latest.atMs - points[0].atMs);
    const top = roundUp(Math.max(1, ...points.flatMap((point) => this.series.map(([key]) => point[key] ?? 0))));
    const right = this.canvas.clientWidth;
    const x = (atMs) => right - (right - margin.left) * (latest.atMs - atMs) / spanMs;
    const y = (value) => height - margin.bottom - (height - margin.bottom - margin.top) * value / top;

    context.fillStyle = colour("line");
    for (const value of [0, top / 2, top]) context.fillRect(margin.left, Math.round(y(value)), right, 1);
    context.fillStyle = colour("dim");
    context.fillText(`${Math.round(spanMs / 1000)} s ago`, margin.left, height - 2);
    context.textAlign = "right";
    context.fillText("now", right, height - 2);
    for (const value of [0, top / 2, top]) context.fillText(compact.format(value), margin.left - 6, y(value) + 4);

    for (const [key, , name] of this.series.toReversed()) {
      for (const stretch of stretches(points, key)) {
        drawLine(context, stretch.map((point) => [x(point.atMs), y(point[key])]), y(0), colour(name));
      }
    }
    this.legend.replaceChildren(...this.series.map(([key, label, name]) => legendEntry(colour(name), label, latest[key])));
  }
}

// stretches splits a series where nothing is known, so that no line is drawn across the gap.
function stretches(points, key) {
  const all = [];
  points.forEach((point, i) => {
    if (point[key] === undefined) return;
    if (points[i - 1]?.[key] === undefined || point.atMs - points[i - 1].atMs > gapMs) all.push([]);
    all.at(-1).push(point);
  });
  return all;
}

function drawLine(context, corners, floor, style) {
  Object.assign(context, { strokeStyle: style, fillStyle: `${style}14`, lineWidth: 1.75, lineJoin: "round" });
  context.beginPath();
  for (const corner of corners) context.lineTo(...corner);
  context.stroke();
  context.lineTo(corners.at(-1)[0], floor);
  context.lineTo(corners[0][0], floor);
  context.fill();
}

function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 3, 4, 5, 6, 8, 10].find((step) => step * power >= value);
}
