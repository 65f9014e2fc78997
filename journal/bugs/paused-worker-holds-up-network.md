# A paused worker made a program fail for want of its network

**How it showed.** A worker was paused for 4 s, and a program that waited for a sound server read `timeout` (`paused_worker_times_network_out`).

**Cause.** A sandbox's traffic passes through its worker, and its clock runs on while the worker alone is paused.

**Mend.** The worker counts its own pauses of over 0.8 s. If a program or a command in a sandbox with a network fails or times out, and ran during one, the sandbox is lost.
Stopping its clock would not do: a program with a timeout of its own, such as `curl --max-time`, would still be blamed.

**Test.** `TestAFailureWhileTheWorkerHeldUpTheNetworkIsNotThePrograms`, which has the converse too.

**Cost.** Such a sandbox is lost even if it made no connection, or would have failed anyway. A success stands, so a script that hides its failure under exit code 0 is still believed.

**Attacked by a non-author**, by reading. A server that was reached through a port was still blamed. A sandbox that has ever had such a connection now counts as having a network, and the same test has it.
