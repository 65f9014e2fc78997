// The tables of cells and of runs.

import { byID, counted, element, link, number } from "./dom.js";
import { openRun } from "./run.js";

const mostRuns = 100;
const witnessesPerCell = 3;

const text = (value, className = "") => element("td", className, value);
const count = (value, className = "") => text(number(value ?? 0), `n ${className}`);

// stateOf returns a cell's worst trouble, with the class that colours it.
export function stateOf(cell) {
  if (!cell.reachable) return { words: "unreachable", level: "bad" };
  if (cell.collectors.length === 0) return { words: "no collector", level: "bad" };
  if (cell.workers === 0) return { words: "no workers", level: "warn" };
  if (!cell.fast_path || cell.witnesses.length < Math.min(witnessesPerCell, cell.workers)) return { words: "slow path", level: "warn" };
  return { words: "healthy", level: "good" };
}

export function worstFirst(cells) {
  const rank = (cell) => ["bad", "warn", "good"].indexOf(stateOf(cell).level);
  return cells.toSorted((a, b) => rank(a) - rank(b));
}

export function drawCells(cells) {
  byID("cells").replaceChildren(...worstFirst(cells).map((cell) => {
    const { words, level } = stateOf(cell);
    return element("tr", "", text(cell.cell), text(`● ${words}`, level), count(cell.workers), count(cell.counts?.running),
      count(cell.backlog), count(cell.collectors.length), count(cell.epoch), text(cell.witnesses.join(", ")), text(cell.leader, "dim"));
  }));
}

export function drawRuns({ runs, cursor }) {
  const busiest = runs.toSorted((a, b) => b.counts.running - a.counts.running || b.counts.exited - a.counts.exited).slice(0, mostRuns);
  byID("runs-note").textContent = runs.length > mostRuns ? `the busiest ${mostRuns} of ${cursor ? "the first " : ""}${number(runs.length)}` : counted(runs.length, "run");
  byID("runs").replaceChildren(...busiest.map(({ name, counts }) => element("tr", "",
    Object.assign(text(link(name, () => openRun(name))), { title: name }), count(counts.running), count(counts.exited), count(counts.stored),
    count(counts.lost, counts.lost > 0 ? "bad" : "dim"))));
}

function holding({ held, cap, reserve }, resource) {
  const bound = (of, word) => (of[resource] > 0 ? `, ${word} ${number(of[resource])}` : "");
  return text(number(held[resource]) + bound(cap, "cap") + bound(reserve, "reserve"), "n");
}

export function drawTenants({ tenants }) {
  byID("tenants-card").hidden = tenants.length === 0;
  byID("tenants").replaceChildren(...tenants.map((tenant) => element("tr", "", text(tenant.name), count(tenant.share),
    ...["slots", "cpu_millis", "memory_mib"].map((resource) => holding(tenant, resource)), count(tenant.creates_per_s), count(tenant.exits_per_s))));
}
