# The Python SDK stalled in a rolling update of schedulers

**Found by** a model that tested the operator's tools. Script: `sdk_stalls_in_a_rolling_update_of_schedulers`.

**How it showed.** Schedulers came back in turn under their names, at new addresses. Every call stalled for 17 s, and for 27 s under the chart, though one scheduler was always up.

**Cause.** gRPC looks a name up at most every 30 s. That came on top of DNS's own 30 s, which is all that the chart allows for. The Go client looks a name up at each dial.

**Fix.** The SDK lets gRPC do so every second.

**Test.** `test_a_name_is_soon_looked_up_again`.

**Cost.** About one look-up a second for each connection to a scheduler that is down.
