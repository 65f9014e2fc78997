# Providers for verifiers, NeMo Gym and SWE-ReX

Each framework wants a container, and each would score a fault of ours unless it is raised. `_trial.py` has what they share: Docker-like default sizes, and an error that sticks, since an agent may catch the first.

| decision | the other option, and why it lost |
|---|---|
| NeMo Gym's faults are raised | Its own providers return code 125 with an `error_type`. A grader that reads only the code would score that. |
| SWE-ReX's server runs in the sandbox, with `cat` running beside each request | The server's timers are its own, and a proxied request has no usage. The exit of `cat` has the same freezes and stalls. Serving its API from our own commands would lose its interactive sessions. |
| mini-swe-agent's image is read from its runner's stack frame | The runner passes it only to classes whose names it knows. Replacing its `docker` entry needs a launcher of ours, and surprises whoever wanted Docker. |
| `make frameworks` is outside `make test` | verifiers 0.5.2 did not import with the newest `renderers`, which it allows. Such a break should not stop a change to the worker. |

Two first tries failed. SWE-ReX's server runs one command at a time, so a test that sent two hung. And verifiers installs a relay in any remote sandbox with uv, so the test's image needs that and an index.
