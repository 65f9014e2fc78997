// Polls the scheduler, and draws what it says.

import { get, hasToken, saveToken } from "./api.js";
import { Chart, longestSpanMs } from "./chart.js";
import { byID, counted, number, sum } from "./dom.js";
import { HeatMap } from "./heatmap.js";
import { lookUp } from "./lookup.js";
import { between, started } from "./rates.js";
import { refreshRun } from "./run.js";
import { drawCells, drawRuns, drawTenants, stateOf, worstFirst } from "./tables.js";

// Counts arrive in steps, a few times a second, so a rate over one interval would flicker.
const samplesPerRate = 4;

const charts = [
  new Chart(byID("flow-chart"), [["started", "starts", "green"], ["exited", "exits", "blue"], ["lost", "lost", "red"]]),
  new Chart(byID("backlog-chart"), [["backlog", "recorded, not yet stored", "blue"]]),
  new Chart(byID("answers-chart"), [["accepted", "accepted", "green"], ["refused", "refused", "amber"], ["unknown", "unknown", "red"]]),
  new Chart(byID("latency-chart"), [["p50", "p50", "green"], ["p99", "p99", "blue"], ["refusedP99", "refusal p99", "amber"]]),
];
const heatMap = new HeatMap();
let samples = [];
let points = [];
let workers = [];

async function refreshFigures() {
  const [{ cells }, creates] = await Promise.all([get("v1/fleet?cells_only=true"), get("dashboard/data/creates")]);
  const sample = { atMs: performance.now(), cells, creates };
  samples = [...samples, sample].slice(-samplesPerRate);
  const point = { atMs: sample.atMs, backlog: sum(cells, (cell) => cell.backlog), ...between(samples[0], sample) };
  points = [...points, point].filter(({ atMs }) => point.atMs - atMs <= longestSpanMs);
  showSignIn(false);
  drawHeader(cells);
  drawTiles(cells, point);
  drawCells(cells);
  for (const chart of charts) chart.draw(points);
}

async function refreshWorkers() {
  workers = await get("dashboard/data/workers");
  byID("simulated").hidden = !workers.some((columns) => columns.simulated > 0);
  drawHeatMap();
}

const drawHeatMap = () => heatMap.draw(workers, samples.at(-1)?.cells ?? []);

function drawHeader(cells) {
  const { words, level } = stateOf(worstFirst(cells)[0]);
  const alike = cells.filter((cell) => stateOf(cell).words === words).length;
  showHealth(level === "good" ? words : `${counted(alike, "cell")}: ${words}`, level, false);
  byID("summary").textContent = `${counted(sum(cells, (cell) => cell.workers), "worker")} in ${counted(cells.length, "cell")}, seen from ${location.host}`;
}

function drawTiles(cells, point) {
  const total = (of) => number(sum(cells, of));
  const texts = {
    starts: number(point.started), "starts-note": `${total(started)} in all`,
    exits: number(point.exited), "exits-note": `${total((cell) => cell.counts?.exited)} in all, ${total((cell) => cell.counts?.lost)} lost`,
    live: total((cell) => cell.counts?.running), "live-note": `in ${total((cell) => cell.capacity?.slots)} slots`,
    backlog: number(point.backlog), "backlog-note": `${total((cell) => cell.counts?.stored)} stored`,
    refusals: number(point.refused),
    p99: point.p99 === undefined ? "–" : `${number(point.p99)} ms`,
  };
  for (const [id, text] of Object.entries(texts)) byID(id).textContent = text;
}

function showHealth(words, level, stale) {
  Object.assign(byID("health"), { textContent: words, className: `pill ${level}` });
  document.querySelector("main").classList.toggle("stale", stale);
}

function showSignIn(shown) {
  byID("sign-in").hidden = !shown;
  document.querySelector("main").hidden = byID("lookup").hidden = shown;
}

function showFailure(error) {
  if (error.status !== 401) return showHealth(`no answer from this scheduler: ${error.message}`, "bad", true);
  showHealth("signed out", "dim", true);
  showSignIn(true);
  byID("sign-in-error").textContent = hasToken() ? "That token is wrong." : "";
}

// poll waits for each answer before it asks again, and asks nothing while the tab is hidden.
async function poll(everyMs, refresh, fail) {
  for (;;) {
    if (!document.hidden) await refresh().catch(fail);
    await new Promise((resolve) => setTimeout(resolve, everyMs));
  }
}

function onSubmit(id, act) {
  byID(id).onsubmit = (event) => {
    event.preventDefault();
    act();
  };
}

onSubmit("lookup", () => lookUp(byID("lookup-id").value.trim()));
onSubmit("sign-in", () => {
  saveToken(byID("token").value);
  location.reload();
});
byID("sandbox-close").onclick = () => (byID("sandbox").hidden = true);
byID("by-load").onchange = window.onresize = drawHeatMap;

await refreshFigures().catch(showFailure); // the heat map needs the cells
setTimeout(() => poll(1000, refreshFigures, showFailure), 1000);
poll(2000, refreshWorkers, showFailure);
poll(3000, refreshRun, showFailure);
poll(3000, async () => drawRuns(await get("v1/runs")), (error) => (byID("runs-note").textContent = `out of date: ${error.message}`));
poll(2000, async () => drawTenants(await get("v1/tenants")), () => drawTenants({ tenants: [] }));
