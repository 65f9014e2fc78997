# A write past `ulimit -f` lost a sandbox that had an image

**Found by.** A model that tested the clients.

**How it showed.** The job ran three times and ended as `Lost`, so any program could escape its verdict (`sdk_file_size_limit_loses_the_sandbox`).

**Cause.** The kernel sends SIGXFSZ from inside overlayfs, where the task acts with its mounter's uid. The tracer took that for a signal from the host.

**Fix.** The tracer knows a sender by its `real_cred`, as it did the victim. Its one other use of the acting uid is at an exit, outside any filesystem.

**Test.** `TestWritesInAnImage`.

**Cost.** Workers of this version and of older ones each have their own tracer on a host.
