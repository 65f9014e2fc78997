"""The machines of all of cell 0's witnesses reboot while cell 1's ledger is down. Cell 0 then takes no key until that ledger is back.
Any of those disks could be old, so the witnesses first read every cell's published keys. The control leaves cell 1's ledger up."""
from rig import *

with Cluster(cells=2) as c:
    c.create(c.keys(0, 5, "before"), lambda key: ["echo", key])
    if not CONTROL:
        c.stop(*c.named("ledger-1-"))
    time.sleep(1)
    c.stop(*c.named("worker-0-"))
    subprocess.run("mount -t tmpfs none /dev/shm".split(), check=True)  # a reboot loses their watermarks
    c.start(*c.named("worker-0-"))
    served = c.serves(0, 30)
    if not CONTROL:
        c.start(*c.named("ledger-1-"))
    need(c.serves(0, 60), "cell 0 did not serve even when every node was back")
    verdict(not served, f"cell 0 {'served' if served else 'took no key for 30 s'} after its witnesses had restarted")
