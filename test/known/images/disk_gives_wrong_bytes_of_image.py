# Known issue (Images): If a worker's disk gives wrong bytes with no error, sandboxes read them in their image until the worker next reads it
# through, which takes 5 minutes or more. Bytes that are wrong only now and then can be missed. A filesystem with checksums prevents that. The
# worker also misses damage to a cached image that is put back, with its time of modification, between two of its checks.

"""One byte of a worker's cached image changes on the disk, beneath the filesystem. A new sandbox
then reads that file.

Promise (docs/guarantees.md): a fault "never causes a wrong answer". With --control nothing is
changed.
"""

import mmap

from rig import CONTROL, need, small_cluster, verdict
from rig.images import serve_image

NOTE = b"a note that is found only here. " * 32768

image = serve_image({"note": NOTE})
cluster = small_cluster(disk_mib=2048).up()
first = cluster.api.run(image=image, disk_mib=16, command=["true"])
need(first.succeeded, "the image does not run")
with open(cluster.dir / "disk.img", "r+b") as file, mmap.mmap(file.fileno(), 0) as disk:
    at = disk.find(NOTE[:4096]) + 8192
    if not CONTROL:
        disk[at] = ord("#")
seen = cluster.api.run(image=image, disk_mib=16, command=["grep", "-c", "#", "/note"])
verdict(seen.succeeded, f"a search for the damage gave: {seen}")
