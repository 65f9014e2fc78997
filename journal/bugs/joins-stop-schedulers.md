# One worker's joins stopped every scheduler

**How it showed.** `worker_joins_stop_schedulers`. The first digest outgrew a message, and a scheduler exited on that error.

**Cause.** Nothing bounded a certificate's incarnations, or the kinds of worker that they left behind.

**Mend.** The log names the certificate of each join. One may have 2,048 live incarnations, 16,384 ended ones, and 16 kinds in a digest. A scheduler logs a cell's error, and goes on.

**Test.** `TestACertificateHasOnlySoManyLiveIncarnations`, `TestACertificatesEndedIncarnationsCrowdOutOnlyItsOwn`, and an attack in `internal/lab/hostile`.

**Cost.** If a machine's workers join over 16,384 times in a week, late results of the oldest incarnations are refused and set aside. A scheduler with the wrong certificate now logs that, and does not exit.

**Left.** A scheduler still keeps every kind of worker that it has seen while it runs (`worker_kinds_fill_scheduler`).

A non-author read the mend for other orders and restarts, and found no fault.
