# Known issue (Images): A `RUN --mount` over a directory of the image stores that directory again. Its hard links to files outside it become copies,
# its sockets go, and its bytes count against `--max-image-mib` with their holes filled.

"""In Docker a mount only hides the directory. With --control the mount is elsewhere."""

import tempfile
from pathlib import Path

from rig import CONTROL, Cluster, verdict
from rig.images import serve_image
from swarmbox import Client, Job

context = Path(tempfile.mkdtemp())
(context / "Dockerfile").write_text(f"""FROM {serve_image()}
RUN mkdir /cache; echo a >/cache/file; ln /cache/file /link
RUN --mount=type=cache,target={"/other" if CONTROL else "/cache"} true
""")
with Client(Cluster(replicas=1).up().api.url) as client:
    image = client.build(context, memory_mib=64, disk_mib=64, progress=False)
    names = client.start(Job(["stat", "-c", "%h", "/link"], image=image, disk_mib=64)).result().stdout
verdict(int(names) != 2, f"the file has {int(names)} names")
