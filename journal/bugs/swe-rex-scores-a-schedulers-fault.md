# SWE-ReX scored a scheduler's fault

**Found by** a model that tested the clients. Script: `swe_rex_scores_a_schedulers_fault`.

**How it showed.** A stopped scheduler made a framework's timer cancel `true`, and the trial went on. After that scheduler's death every call failed, though another was up. `upload` worked in a spoiled trial.

**Cause.** SWE-ReX sends its own HTTP, to one scheduler that was chosen at the start. The trial saw none of it.

**Fix.** Each request goes through a scheduler that has just reached the sandbox. While it is open, that way is probed twice a second, and a silence counts as the trial's wait. A request that the platform broke spoils the trial. `upload` is a call like the others.

**What failed.** At first a probe had a deadline, which a trainer's blocked event loop let pass, so sound trials were spoiled. The same model found that (`swe_rex_blames_the_platform_for_a_busy_loop`). Silence is now counted in the loop's own ticks.
Another model found, by reading, that one dropped connection behind a balancer was scored, and that the worker judged the command beside a request by its own exit of 0. A dropped connection now spoils the trial unless the server has ended, and that command exits as its request did.

**Tests.** `test_swe_rex_and_its_schedulers_faults` and `test_a_blocked_loop_is_not_a_broken_route`.

**Cost.** One `Inspect` before each request, and two a second during it.

**Not chosen.** Sending a broken request again. The server remembers only its last finished one, so a command could run twice.
