"""A registry takes 0.7 s for each answer. One caller begins a pull and leaves. A tag is then pushed, and pulled 2 s later.
Promise (docs/images.md): a pull looks at once, unless the tag was looked up in the last second. With --control nobody leaves."""
from rig import *
from _registry import Registry

registry = Registry()
image = registry.push("task", {"note": b"old"})
with Rig() as rig:
    def pull(wait_s): return rig.call("POST", "/v1/images:prepare", {"image": image, "wait_s": wait_s})[1]
    if not pull(30).get("ready"): broken("the first pull failed")
    registry.delay = 0.7
    time.sleep(2)
    pull(30 if CONTROL else 0)
    time.sleep(0.7)
    registry.push("task", {"note": b"new"})
    time.sleep(2)
    seen = pull(30)
if not seen.get("ready"): broken(seen)
old = seen["digest"] != registry.tags["task"]
verdict(old, f"the pull gave the {'old' if old else 'new'} image")
