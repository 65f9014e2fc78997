"""A scheduler gets SIGTERM, as in a restart of the nodes in turn, while a command of 4 s with no key runs through it.
Promise (docs/operations.md): restarting the nodes in turn loses nothing. --control sends no signal."""
from rig import *

with Cluster(runtime="linux", slots=4) as c:
    [id] = c.create(["k"], [], idle=True).values()
    if not CONTROL:
        threading.Timer(1, c.running["scheduler"].terminate).start()
    try:
        events = c.open(f"http://127.0.0.1:{c.ports['scheduler']}/v1/sandboxes/{id}/exec", json.dumps({"command": ["sleep", "4"]}).encode(), timeout=20).read().decode()
    except Exception as error:
        events = repr(error)
    verdict('"completed"' not in events, f"the command's call gave {events.strip()}")
