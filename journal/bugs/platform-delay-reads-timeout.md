# The platform's delays read as timeouts

**How it showed.** A pause of the host (`paused_host_reads_timeout`), a slow start (`slow_start_reads_timeout`) and a pause of the worker while a command printed (`sdk_paused_worker_times_command_out`) each gave `timeout` to a program that needed far less.

**Cause.** A deadline was set before the program was born, on a clock that ran through everything.

**Mend.** Timeouts are kept on a clock that the holder ticks, and that stands still when it does not (`clock.c`). So a pause costs no sandbox. A sandbox's clock starts at `exec`, and its start has a bound of its own: 30 s, since 10 s was too few for a sound start on an emulated host.
A command's clock also stands still while its visitor waits for the worker. Those waits count after all once the worker has been awake for the whole timeout, so a caller who reads nothing cannot put it off.
A first attempt let the worker end the command outright, which blamed it when only the sandboxes were paused.

**Test.** `TestAPauseOfTheHostIsNotATimeout`, `TestASlowStartIsNotATimeout` and `TestAPauseOfTheWorkerIsNotACommandsTimeout`. For the converse, `TestTimeoutHoldsWhileTheClientReadsNothing` and `TestAnImageThatIsSlowToStartIsTheProgramsFault`.

**Cost.** A holder wakes five times a second, and a worker four times more. A sandbox can outlive its `deadline_us` by its start and the pauses.

**Left.** Up to 0.3 s of a pause still counts. So does a command's own start. [A slow disk](slow-disk-reads-timeout.md) was mended later. [A pause of the worker while a program waits on its network](paused-worker-holds-up-network.md) was mended later.

**A non-author's attack.** Commands with an open stdin, a terminal, a flood of output, 300 spinning children, a fork bomb or signals for their helpers all met their timeouts, as root. All but the bomb were also tried with `--lean`.
