"""A witness is taken over, and tells each claimant of a later panel, whose seats do not exist. The other two witnesses are honest.
Promise: "One or two witnesses are down: creates go on" (docs/limits.md). docs/security.md lists this as not protected. With --control the witness only dies."""
from concurrent.futures import ThreadPoolExecutor
from _lying_witness import *

with LyingRig() as rig, ThreadPoolExecutor(40) as pool:
    def slow(key):
        began = time.monotonic()
        return rig.call("POST", "/v1/sandboxes", {"run": "step", "key": key, "command": ["true"]})[0] != 200 or time.monotonic() - began > 1
    rig.take_over("panel")
    late = sum(sum(pool.map(slow, [f"k{wave}-{n}" for n in range(40)])) for wave in range(2))
verdict(late > 4, f"{late} of 80 creates failed, or took over 1 s")
