# A result that comes after 7 days is not stored (mended by [tombstones](../tombstones.md))

**How it shows.** `result_after_seven_days_is_refused`. A worker records a result, and is away for over 7 days. The ledger refuses the result, though promise 7 has no such limit.
Until 0.4.0 this was only a condition in limits.md.

**Cause.** To count a result exactly once, a ledger must know which of an incarnation's results it has counted. It keeps that for 7 days after the incarnation ends (`lateResultWindow`).

**Why it stays.** A worker that is gone for good looks like one that is still away. To wait for ever, a ledger would keep each sandbox of every dead worker for ever.
To take the result without that record could put it in its feed twice. So some limit is needed, and no other than 7 days was tried. By default the rest of the run's results expire after one.

**What was mended.** The result is not destroyed. It stays in the worker's `spool-refused` directory, and [a drain exits with code 1](drain-leaves-refused-results.md) while it is there.
