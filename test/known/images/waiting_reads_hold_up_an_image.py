# Known issue (Stalls): While the store is down, 128 reads of parts of an image that no collector or worker has hold up the image's other sandboxes
# on that worker, even in reads of what the worker has on its disk.

"""One sandbox has 200 reads waiting, and another reads a file that it has read before. With --control there are 20."""

import os
import threading
import time

from rig import CONTROL, small_cluster, until, verdict
from rig.images import serve_image

shape = {"image": serve_image({"data": os.urandom(16 << 20)}), "disk_mib": 16, "idle": True}
cluster = small_cluster(slots=2, disk_mib=512)
cluster.of("collector")[0].flags += ["--image-cache-mib", 0]
api = cluster.up().api
neighbour, reader = api.create_running(**shape), api.create_running(**shape)
read = "dd of=/dev/null bs=4k count=1 iflag=direct"
api.exec(neighbour, "md5sum", "/bin/busybox")
(cluster.dir / "store").rename(cluster.dir / "store-away")
reads = f"for i in $(seq {20 if CONTROL else 200}); do {read} if=/data skip=$((2000 + 10 * i)) & done"
answers = {}


def begin(box: str, script: str) -> None:
    """Any command may hang from here on."""
    def call() -> None:
        answers[box] = api.call("POST", f"/v1/sandboxes/{box}/exec", {"command": ["sh", "-c", script]}, timeout_s=120)
    threading.Thread(target=call, daemon=True).start()


begin(reader, f"({reads}) >/dev/null 2>&1")
time.sleep(4)
begin(neighbour, f"{read} if=/bin/busybox")
done = until(lambda: neighbour in answers, 8)
verdict(not done, "the neighbour's read " + ("ended" if done else "still waits after 8 s"))
