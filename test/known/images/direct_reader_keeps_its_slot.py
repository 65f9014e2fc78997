# Known issue (Stalls): While the store is down, a sandbox that is killed during an `O_DIRECT` read of a part of its image
# that no collector or worker has keeps its slot, until its worker's other sandboxes in that image have ended.

"""A worker has two slots. One sandbox idles, and the other is killed while its read waits.

With --control the read is an ordinary one.
"""

import os
import time

from rig import CONTROL, need, small_cluster, until, verdict
from rig.images import serve_image

shape = {"image": serve_image({"data": os.urandom(16 << 20)}), "disk_mib": 16, "idle": True}
cluster = small_cluster(slots=2, disk_mib=512)
cluster.of("collector")[0].flags += ["--image-cache-mib", 0]
api = cluster.up().api
neighbour, reader = api.create_running(**shape), api.create_running(**shape)
api.exec(neighbour, "md5sum", "/bin/busybox")
(cluster.dir / "store").rename(cluster.dir / "store-away")
flag = "" if CONTROL else "iflag=direct"
api.exec(reader, "sh", "-c", f"dd if=/data of=/dev/null bs=1M {flag} >/dev/null 2>&1 &")
time.sleep(2)
api.call("DELETE", f"/v1/sandboxes/{reader}")
need(until(lambda: api.state(reader) == "exited", 20), "the reader did not end")
status, _ = api.try_create(within_s=10, command=["true"])
verdict(status != 200, f"a create got {status}")
