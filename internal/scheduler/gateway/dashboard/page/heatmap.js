// The fleet as a square for each worker, in a block for each cell.

import { byID, clearedContext, colour, legendEntry, number, sum } from "./dom.js";

// The bands narrow towards full, where a busy fleet spends its time. They also grow lighter, so
// they can be told apart without telling hues apart.
const bands = [
  { below: 1, label: "idle", colour: "#222c3b" },
  { below: 25, label: "under 25%", colour: "#27476e" },
  { below: 50, label: "25–50%", colour: "#276a8f" },
  { below: 75, label: "50–75%", colour: "#25919c" },
  { below: 90, label: "75–90%", colour: "#3db795" },
  { below: 100, label: "90–99%", colour: "#97d474" },
  { below: Infinity, label: "no room (full, draining or silent)", colour: "#f7e26b" },
];
const bandOf = (percent) => bands.find((band) => percent < band.below);

const labelHeight = 17;
const blockGap = 10;
const narrowestBlock = 60;
const preferredHeight = 340;
const [smallestPitch, labelledPitch, largestPitch] = [3, 30, 44];

// layOut finds the largest squares at which all cells fit the preferred height.
function layOut(cellCount, mostWorkers, width) {
  for (let pitch = largestPitch; ; pitch--) {
    let best;
    for (let across = 1; across <= cellCount; across++) {
      const blockWidth = Math.floor((width + blockGap) / across);
      if (best && blockWidth < narrowestBlock) break;
      const columns = Math.max(1, Math.floor((blockWidth - blockGap) / pitch));
      const blockHeight = labelHeight + Math.ceil(mostWorkers / columns) * pitch + blockGap;
      const height = Math.ceil(cellCount / across) * blockHeight - blockGap;
      if (!best || height < best.height) best = { pitch, across, columns, blockWidth, blockHeight, height };
    }
    if (best.height <= preferredHeight || pitch === smallestPitch) return best;
  }
}

export class HeatMap {
  canvas = byID("heat-map");
  blocks = [];

  constructor() {
    this.canvas.onpointermove = (event) => this.showTip(event);
    this.canvas.onpointerleave = () => (byID("tip").hidden = true);
  }

  // workers are the columns of /dashboard/data/workers, and cells those of /v1/fleet.
  draw(workers, cells) {
    const byLoad = byID("by-load").checked;
    this.blocks = workers.map((columns) => {
      const order = columns.names.map((_, i) => i);
      if (byLoad) order.sort((a, b) => columns.percent[b] - columns.percent[a]);
      return { ...columns, order, reachable: cells[columns.cell]?.reachable, witnesses: new Set(cells[columns.cell]?.witnesses) };
    });
    const mostWorkers = Math.max(1, ...workers.map((columns) => columns.names.length));
    this.layout = layOut(Math.max(1, workers.length), mostWorkers, this.canvas.clientWidth);
    const context = clearedContext(this.canvas, this.layout.height);
    this.blocks.forEach((block, i) => this.drawBlock(context, block, i));
    const countIn = (band) => sum(workers, (columns) => columns.percent.filter((percent) => bandOf(percent) === band).length);
    byID("heat-legend").replaceChildren(...bands.map((band) => legendEntry(band.colour, band.label, countIn(band))), "○ witness");
  }

  drawBlock(context, block, index) {
    const { pitch, across, columns, blockWidth, blockHeight } = this.layout;
    const [left, top] = [(index % across) * blockWidth, Math.floor(index / across) * blockHeight + labelHeight];
    const side = pitch - (pitch < 5 ? 0 : Math.ceil(pitch / 14));
    const cornerOf = (place) => [left + (place % columns) * pitch, top + Math.floor(place / columns) * pitch];
    const mean = Math.round(sum(block.percent, (percent) => percent) / block.percent.length);
    context.fillStyle = colour(block.reachable ? "dim" : "red");
    context.fillText(`cell ${block.cell} · ${block.reachable ? `${mean}%` : "unreachable"}`, left, top - 5, blockWidth - blockGap);

    context.globalAlpha = block.reachable ? 1 : 0.15;
    block.order.forEach((worker, place) => {
      context.fillStyle = bandOf(block.percent[worker]).colour;
      context.fillRect(...cornerOf(place), side, side);
      if (pitch >= labelledPitch) drawPercent(context, ...cornerOf(place), side, block.percent[worker]);
    });
    block.order.forEach((worker, place) => {
      if (block.witnesses.has(block.names[worker])) drawRing(context, ...cornerOf(place), side);
    });
    context.globalAlpha = 1;
  }

  showTip(event) {
    if (!this.layout) return;
    const { pitch, across, columns, blockWidth, blockHeight } = this.layout;
    const [x, y] = [event.offsetX, event.offsetY];
    const block = this.blocks[Math.floor(y / blockHeight) * across + Math.floor(x / blockWidth)];
    const [column, row] = [Math.floor((x % blockWidth) / pitch), Math.floor(((y % blockHeight) - labelHeight) / pitch)];
    const worker = column < columns ? block?.order[row * columns + column] : undefined;
    const tip = byID("tip");
    tip.hidden = worker === undefined;
    if (tip.hidden) return;
    const name = block.names[worker];
    tip.textContent = `${name}${block.witnesses.has(name) ? " (witness)" : ""}\n` +
      `${block.percent[worker]}% taken, ${number(block.free[worker])} of ${number(block.slots[worker])} slots free`;
    tip.style.left = `${Math.min(event.clientX + 14, innerWidth - tip.offsetWidth - 20)}px`;
    tip.style.top = `${event.clientY + 14}px`;
  }
}

function drawPercent(context, left, top, side, percent) {
  context.fillStyle = colour(percent < 50 ? "text" : "page");
  context.fillText(percent, left + (side - context.measureText(percent).width) / 2, top + side / 2 + 4);
}

// drawRing draws light on dark, to show on any band.
function drawRing(context, left, top, side) {
  context.beginPath();
  context.arc(left + side / 2, top + side / 2, Math.max(2, side * 0.38), 0, 2 * Math.PI);
  for (const [name, lineWidth] of [["page", 3], ["text", 1.25]]) {
    Object.assign(context, { strokeStyle: colour(name), lineWidth }).stroke();
  }
}
