# Known issue (Ledgers): With one ledger node down, a reboot of another's machine, or a new pod for it, stops the cell until all three are
# back, which loses its sandboxes and meanwhile makes their statuses `stale`. To go on could lose data, so run five if that matters.

"""With one ledger node down, a reboot of another loses the cell's sandboxes, though two nodes run
on sound disks.

Trigger: one follower is down for 14 s. Meanwhile the other follower is killed, loses what it kept
in its machine's memory, as in a reboot or a new pod, and is started again at once on its own disk.
The control leaves the reboot out.

Promise 10: "a network cut of up to 5 s loses no sandbox", and a majority is away for well under 1 s
here.
"""

import time

from _cell import start_cell, start_sleepers
from rig import CONTROL, need, sh, until, verdict
from rig.api import state_in


def is_fresh(answer):
    if answer.get("sandbox"):
        return not answer["sandbox"]["stale"]
    return not answer["error"]["retryable"]


def fresh_answers(api, ids):
    """Returns nothing while a status is stale, or cannot be read."""
    answers = api.get_batch(ids)
    return answers if all(map(is_fresh, answers)) else []


cluster = start_cell()
api, ledgers = cluster.api, cluster.of("ledger")
live = start_sleepers(api, 30)
leader = need(until(lambda: api.fleet()["cells"][0].get("leader"), 10), "there is no leader")
down, restarts = (node for node in ledgers if node.address != leader)

cluster.kill(down)
time.sleep(1)
if not CONTROL:
    cluster.kill(restarts)
    sh("rm -f /dev/shm/swarmbox-ledger-*/*")  # a simulated cluster has its own /dev/shm
    cluster.start(restarts)
time.sleep(13)
ready = sum(cluster.is_ready(node) for node in ledgers if node is not down)
cluster.start(down)
answers = need(until(lambda: fresh_answers(api, live), 40), "statuses cannot be read")
ended = sum(state_in(answer) != "running" for answer in answers)
verdict(
    ended,
    f"after 13 s, {ready} of the 2 running replicas were ready; {ended} of 30 sandboxes were lost",
)
