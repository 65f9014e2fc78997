# Without root, a command's last output was dropped

**How it showed.** A command that had exited with 0 lacked a pipe's worth of output, and read `killed` (`rootless_worker_loses_last_output`).

**Cause.** At a sandbox's end a visitor enlarged its socket to take the rest. Without root that is cut to `net.core.wmem_max`.

**Mend.** A visitor sends output only while its socket is mostly empty, so there is always room for a small frame. At the sandbox's end, what would have to wait goes into a memfd, which it passes to the worker.
A first attempt doubled the socket's size to finish a blocked frame, but that does not wake the sender.

**Test.** `TestACommandsLastOutputOutlivesItsSandbox`. It showed the bug only without root and before Linux 6.18, as under `make test-cgroup-v2`. It now takes the same path everywhere.

**Cost.** One `poll` for each piece of output.

**Later.** [A slow host dropped it too](slow-host-drops-last-output.md).
