# Known issue (Results): If one `write_files` of E2B's names a file twice, once through a symbolic link, the earlier content can win.
# The proxy writes a call's files side by side, and orders only those with equal paths.

"""With --control both have the same path."""

from _e2b import sandbox_behind_proxy
from rig import CONTROL, Cluster, verdict

box, _ = sandbox_behind_proxy(Cluster(replicas=1, gomaxprocs=4).up())
box.commands.run("mkdir /tmp/real; ln -s real /tmp/link")
second, sizes = f"/tmp/{'real' if CONTROL else 'link'}/file", []
for _ in range(5):
    box.files.write_files([{"path": "/tmp/real/file", "data": "a" * 3_000_000}, {"path": second, "data": "b"}])
    sizes.append(len(box.files.read("/tmp/real/file")))
verdict(max(sizes) > 1, f"the file had {sizes} bytes")
