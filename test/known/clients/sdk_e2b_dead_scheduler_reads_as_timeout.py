# Known issue (Clients): If a scheduler dies or cannot be reached, E2B's SDK raises `SandboxUnreachableException`, which is a
# `TimeoutException`, and verl scores its `/run_code` calls as failed tests. Neither retries a broken connection.

"""A scheduler is killed while E2B's SDK waits for a command through it.

Promise (README.md): "A failure of the platform never looks like a program's." --control kills
nothing.
"""

import os

import e2b
from rig import CONTROL, small_cluster, verdict

cluster = small_cluster().up()
url = cluster.api.url
os.environ.update(E2B_API_URL=url, E2B_SANDBOX_URL=url, E2B_API_KEY="anything")
command = e2b.Sandbox.create().commands.run("sleep 2", background=True)
if not CONTROL:
    cluster.kill(*cluster.of("scheduler"))
try:
    end = command.wait()
except Exception as error:
    end = error
verdict(isinstance(end, e2b.TimeoutException), f"the command gave {type(end).__name__}")
