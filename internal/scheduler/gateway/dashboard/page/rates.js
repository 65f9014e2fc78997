// Turns the counters of two samples into rates and percentiles. What cannot be known is undefined.

import { sum } from "./dom.js";

export const started = ({ counts }) => sum(["running", "exited", "lost"], (state) => counts?.[state]);

export function between(before, after) {
  const seconds = (after.atMs - before.atMs) / 1000;
  if (seconds <= 0) return {};
  // A cell that comes back into view brings all that it has counted, which is not a rate.
  const pairs = after.cells.map((cell, i) => [before.cells[i], cell]).filter((pair) => pair.every((cell) => cell?.reachable));
  const clusterRate = (count) =>
    pairs.length ? sum(pairs, ([a, b]) => Math.max(0, (count(b) ?? 0) - (count(a) ?? 0))) / seconds : undefined;
  // A scheduler that restarts counts from zero again.
  const histogram = (outcome) => after.creates[outcome].map((count, i) => Math.max(0, count - before.creates[outcome][i]));
  const percentileMs = (outcome, fraction) => percentile(histogram(outcome), after.creates.bounds_s, fraction);
  return {
    started: clusterRate(started),
    exited: clusterRate((cell) => cell.counts?.exited),
    lost: clusterRate((cell) => cell.counts?.lost),
    accepted: histogram("accepted").at(-1) / seconds,
    refused: histogram("refused").at(-1) / seconds,
    unknown: histogram("unknown").at(-1) / seconds,
    p50: percentileMs("accepted", 0.5),
    p99: percentileMs("accepted", 0.99),
    refusedP99: percentileMs("refused", 0.99),
  };
}

// percentile interpolates within a bucket, as Prometheus does, and returns milliseconds.
function percentile(cumulative, boundsS, fraction) {
  const rank = fraction * cumulative.at(-1);
  if (rank === 0) return undefined;
  const i = cumulative.findIndex((count) => count >= rank);
  const [lowS, below] = [boundsS[i - 1] ?? 0, cumulative[i - 1] ?? 0];
  return 1000 * (lowS + ((boundsS[i] ?? lowS) - lowS) * (rank - below) / (cumulative[i] - below));
}
