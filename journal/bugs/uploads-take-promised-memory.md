# Large requests took memory that a sandbox had been promised

**Found by** a model that followed up [an earlier fix](workers-promise-what-they-use.md). Script: `uploads_take_what_a_sandbox_was_promised`.

**How it showed.** On a fully promised host of 2 GiB, eight commands with 30 MiB of stdin each ran while a neighbour grew to its limit. In one run of two the kernel killed that neighbour, which read `lost`. In the other the host came within 44 MiB.

**Cause.** A request was received if the memory was free, though an idle sandbox had requested it. Only the budget for all calls, of 1 GiB, bounded that.

**Fix.** Beyond the first 32 MiB, one request at a time still goes by what is free. Several must be borrowed from the host's books, as kept output is. The same script then peaks at 1,775 MiB.

**Test.** `TestSeveralLargeRequestsTakeNoMemoryThatHasBeenPromised`.

**Cost.** A full host takes large requests one after another, and gives the others 503: the script's commands that ran fell from about 30 to 8. A command holds its room until its call ends.

**What failed.** If the first request borrowed too, a create with large files could take the room that its own sandbox needs, on every try.

**What remains.** One request of 100 MiB counts as 300, which is more than the margin of a host of under 5 GiB, and each of a host's workers can have one. To refuse it would keep such a file off a full host for good. It needs files to be streamed. To lend it only half of the margin would not do either, since kept output can hold that for as long as its sandbox lives.
[`one_large_request_takes_promised_memory`](../../test/known/host/one_large_request_takes_promised_memory.py) shows it.
