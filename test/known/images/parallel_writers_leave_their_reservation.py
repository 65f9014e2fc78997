# Known issue (Images): If another program fills a worker's disk to its last block, a sandbox whose `disk_request_mib` is below its `disk_mib`
# can be `lost` within its request, when several of its processes write with `O_DIRECT` at once.

"""Eight writers make 10 MiB each, in a sandbox that has requested 100. ext4 sends some of them to
its next group of blocks, which was not reserved.

With --control the sandbox's limit is its request, so that every block is reserved.
"""

import os

from rig import CONTROL, sh, small_cluster, until, verdict
from rig.images import serve_image

WRITES = "for i in $(seq 8); do dd if=/dev/zero of=/f$i bs=1M count=10 oflag=direct & done; wait"
job = {"image": serve_image(), "disk_mib": 100 if CONTROL else 4096, "disk_request_mib": 100}
cluster = small_cluster(disk_mib=400).up()
api = cluster.api
box = api.create_running(**job, command=["sh", "-c", "sleep 3; " + f"{WRITES}; rm /f?; " * 3])
disk = os.statvfs(cluster.worker_disk)
sh(f"fallocate -l {disk.f_bavail * disk.f_bsize - (200 << 10)} {cluster.worker_disk}/ballast")
lost = until(lambda: api.state(box) == "lost", 15)
verdict(lost, f"the sandbox reads {api.state(box)}")
