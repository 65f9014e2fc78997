# Known issue (Verdicts): In `shell()`, a command that times out after an `exec`, such as `exec 2>&1`, leaves the shell with the
# directory and variables that it had at that `exec`.

"""Promise (sdk/python/README.md): "One that times out leaves the shell as it was." --control has no `exec`."""

from rig import CONTROL, Cluster, verdict
from swarmbox import Client

with Client(Cluster(gomaxprocs=4).up().api.url) as client, client.start() as box:
    box.shell("one").run(f"cd /usr; {':' if CONTROL else 'exec'} 2>&1; sleep 60", timeout_s=3)
    found = box.shell("one").run("pwd").stdout
verdict(found == b"/usr\n", f"the next command was in {found}")
