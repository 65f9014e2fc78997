# Large requests took memory that a sandbox had been promised

**Found by** a model that followed up [an earlier fix](workers-promise-what-they-use.md). Script: `uploads_take_what_a_sandbox_was_promised`.

**How it showed.** On a fully promised host of 2 GiB, eight commands with 30 MiB of stdin each ran while a neighbour grew to its limit. In one run of two the kernel killed that neighbour, which read `lost`. In the other the host came within 44 MiB.

**Cause.** A request was received if the memory was free, though an idle sandbox had requested it. Only the budget for all calls, of 1 GiB, bounded that.

**Fix.** Beyond the first 32 MiB, the largest command's request still goes by what is free, and so does the largest other one. The rest is borrowed from the host's books, as kept output is.

**Test.** `TestSeveralLargeRequestsTakeNoMemoryThatHasBeenPromised`.

**Cost.** A full host takes few large requests at once, and gives the others 503. A command holds its room until its call ends.

**What failed.** The first fix borrowed for all of them once there were two. A model that tested it found that one long command with 35 MiB of stdin then kept out every file of 11 MiB (`long_command_with_stdin_blocks_uploads`).
If a lone request borrowed too, a create with large files could take the room that its own sandbox needs, on every try.

**What remains.** One request of 100 MiB counts as 300, which is more than the margin of a host of under 5 GiB, and each of a host's workers can have two. To refuse it would keep such a file off a full host for good. It needs files to be streamed. To lend it only half of the margin would not do either, since kept output can hold that for as long as its sandbox lives.
`one_large_request_takes_promised_memory` (at 77872e88) shows it.
