# Known issue (Verdicts): If a worker's disk fills, a sandbox whose `disk_request_mib` is below its `disk_mib` can be `lost` before it has written its request.
# One that fills the disk itself is `lost` too, and so gets no verdict. A sandbox that requests its whole limit, as by default, is safe.

"""The worker's disk fills. A sandbox then writes three quarters of its request.

Promise: a sandbox gets what it requested. With --control its limit is its request.
"""

from rig import CONTROL, images, sh, small_cluster, verdict

REQUEST_MIB = 200
WRITE = "dd if=/dev/zero of=/f bs=1M count=150 oflag=direct"

cluster = small_cluster(disk_mib=1400).up()
api, image = cluster.api, images.serve_image()
limit_mib = REQUEST_MIB if CONTROL else 65536
box = api.create_running(image=image, idle=True, disk_mib=limit_mib, disk_request_mib=REQUEST_MIB)
sh(f"dd if=/dev/zero of={cluster.worker_disk}/rest bs=1M 2>/dev/null || true")
last = api.call("POST", f"/v1/sandboxes/{box}/exec", {"command": ["/bin/sh", "-ec", WRITE]})[1]
verdict((last.get("exit") or {}).get("exit_code") != 0, f"writing 150 MiB ends with {last}")
