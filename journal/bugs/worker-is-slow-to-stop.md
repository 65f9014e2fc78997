# A worker on a crowded host is slow to join and to stop

**How it shows.** Fresh workers took 50 s to join [at full size](../full-size.md), and one took 9 to 25 s [to stop](../stopping-and-upgrading.md). With 1,500 slots on a busy machine, one worker took 3 s to join and 13 s to stop (`worker_with_many_cgroups_is_slow_to_stop`).

**Cause.** Each slot's cgroups are made and removed under locks of the whole host. A worker rests between removals (`removeAndRest`), or its neighbours' starts would wait.

**Mended on a quiet host.** The rests were nearly all of it: without them that worker stopped in 0.5 s, and with them in 6.9 s. So it now rests only while the host has had a start in the last second (`TestAHostIsIdleOnlyWellAfterItsLastStart`).
The cost is that a start just after that, or in another container, can wait for the kernel to finish with those cgroups.

**Open** for joining, and for stopping beside workers that are starting sandboxes, which the known test now has. Nothing is lost or answered wrongly meanwhile: its sandboxes are dead before the removals begin.
A worker that stops could leave its cgroups to the next, as [one that is killed does](../restarting-a-full-host.md). But the last one would then leave them on the host for good.

**Since mended.** A new worker makes spares for at most `--spare-wait`, 5 s by default, and the rest after it has joined. One that stops gives its removals 1.5 s if the host is still starting sandboxes.
Those starts prove that it is not the last worker, so it leaves a file that asks the others to sweep once they are idle. A detached remover was not built, since systemd and Kubernetes would kill it with the worker.
For that 1.5 s it can still slow its neighbours' starts.
