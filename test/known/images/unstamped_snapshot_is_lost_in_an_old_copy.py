# Known issue (Images): A snapshot that was stored while its collector was cut from the ledger reads `lost` if the store is then an old copy.
# Once the right store is back it reads `stored`, but forks can still get 410.

"""The store is an old copy for 4 s. --control leaves the cut out."""

import os, time
from rig import CONTROL, Cluster, need, network, until, verdict
from rig.images import serve_image
from s3 import S3
os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test", AWS_EC2_METADATA_DISABLED="true")
s3, image, c = S3(("127.0.0.1", 8333)), serve_image(), Cluster(slots=4)
col = c.of("collector")[0]
col.flags[1] = "s3://results?endpoint=http://127.0.0.1:8333"
col.flags += ["--insecure-registry", image.partition("/")[0]]
api = c.up().api
need(api.run(run="r", command=["true"]).succeeded, "no job")
box = api.create_running(run="r", idle=True, image=image, disk_mib=64, timeout_s=200)
def look(name, wait=0):
    status, a = api.call("GET", f"/v1/snapshots/{name}?wait_s={wait}")
    print(status, a)
    return a.get("state", status)
def snap(key):
    api.exec(box, "sh", "-c", f"echo {key} >/state")
    name = api.call("POST", f"/v1/sandboxes/{box}/snapshots", {"key": key})[1]["image"]
    need(look(name, 20) == "stored", "not stored")
    return name
first = snap("first")
time.sleep(3)
right, old = s3.objects, dict(s3.objects)
if not CONTROL:
    network.cut([col], c.of("ledger"))
second = snap("second")
s3.objects = old
network.heal()
during = look(second)
time.sleep(4)
s3.objects = right
time.sleep(10)
after = look(second), look(first)
fork = api.run(run="r", image=second, disk_mib=64, command=["cat", "/state"], within_s=8)
verdict(during == "lost" or after != ("stored", "stored") or fork.stdout != "second\n",
        f"a stored snapshot read {during} in the old copy; with the right store back it and an earlier one read {after}; a fork: {fork}")
