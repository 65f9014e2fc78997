"""A create names an image that the cluster has never pulled, while the store is down and the registry is up.
Promise 9: "Creation keeps working while the result store is down". With --control the store stays up."""
from rig import *
from _registry import Registry

image = Registry().push("task")
with Rig() as rig:
    if not CONTROL: os.rename(f"{rig.dir}/store", f"{rig.dir}/store-away")
    request = {"key": "k", "image": image, "disk_mib": 16, "command": ["true"]}
    accepted = until(lambda: rig.call("POST", "/v1/sandboxes", request)[0] == 200, 10)
verdict(not accepted, "the create was accepted" if accepted else "the create was still refused after 10 s")
