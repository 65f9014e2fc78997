# The end of the proxy's command killed its caller's stopped processes

**Found by** a model that traced failures of CI. Scripts: `proxy_kills_its_callers_stopped_child`.

**How it showed.** A stopped process in the caller's group got SIGHUP and SIGCONT. By reading, that could also wake a store that a test in the same package had stopped.

**Cause.** The command was in the caller's process group, and its parent, the keeper, was in another group of the same session. So its exit orphaned the group.

**Fix.** The keeper starts the command and then leaves the session. A parent in another session does not count for orphaning.

**Tests.** `TestProxy`, "its command's end hangs up on no other process". Its case for SIGHUP now also passes under `nohup`, since the test gives its children the default disposition.

**Cost.** The keeper is in the caller's group until the command has started. A SIGKILL of that group in that instant ends both.
