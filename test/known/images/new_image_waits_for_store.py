# Known issue (Stalls): While the store is down, a create waits if no worker has its image.

"""A create names an image that the cluster has never pulled, while the store is down and the
registry is up.

Promise 9: "Creation keeps working while the result store is down". With --control the store stays
up.
"""

from rig import CONTROL, small_cluster, until, verdict
from rig.images import serve_image

request = {"key": "k", "image": serve_image(), "disk_mib": 16, "command": ["true"]}
cluster = small_cluster().up()
if not CONTROL:
    (cluster.dir / "store").rename(cluster.dir / "store-away")
accepted = until(lambda: cluster.api.call("POST", "/v1/sandboxes", request)[0] == 200, 10)
verdict(not accepted, "the create was " + ("accepted" if accepted else "still refused after 10 s"))
