# Known issue (Verdicts): If no worker's whole disk could hold the default `disk_mib` of 4,096, creates that name none run all the same. A
# program that then fills the disk gets itself `lost`, and any neighbour that writes meanwhile.

"""The only worker's whole disk is smaller than the default disk_mib. A program that is about to
fail first fills it, within that quota.

Promise: a program cannot get itself lost. It must read completed, 1, or its create must be refused.
--control writes nothing.
"""

from rig import CONTROL, small_cluster, verdict
from rig.images import serve_image

script = "exit 1" if CONTROL else "dd if=/dev/zero of=/log bs=1M count=2000; exit 1"
cluster = small_cluster(disk_mib=1400).up()
seen = cluster.api.run(image=serve_image(), memory_mib=32, command=["sh", "-c", script])
verdict(seen.reason == "lost", f"the program read {seen}")
