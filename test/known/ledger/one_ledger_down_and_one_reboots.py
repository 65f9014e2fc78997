"""With one ledger node down, a reboot of another loses the cell's sandboxes, though two nodes run on sound disks.

Trigger: one follower is down for 14 s. Meanwhile the other follower is killed, loses what it kept in its machine's memory, as in a reboot or a new pod,
and is started again at once on its own disk. The control leaves the reboot out.
Promise 10: "a network cut of up to 5 s loses no sandbox", and a majority is away for well under 1 s here.
"""
from rig import *

cell = Cell().up()
live, leader = cell.live(30), cell.leader()
down, restarts = (name for name in cell.ledgers if name != leader)

stop(down)
time.sleep(1)
if FAULT:
    stop(restarts)
    sh("rm -f /dev/shm/swarmbox-ledger-*/*")  # the rig has its own /dev/shm
    start(restarts)
time.sleep(13)
ready = sum(map(cell.ready, (leader, restarts)))
start(down)
ended = cell.ended(live)
verdict(ended, f"after 13 s, {ready} of the 2 running replicas were ready; {ended} of 30 sandboxes were lost")
