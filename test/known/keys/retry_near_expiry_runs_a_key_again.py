"""A retry is answered with its key's sandbox, and later starts a second one.

One worker is cut from the witnesses. Keys are sent again just as their sandboxes end (--retention 2s). Some are offered to that worker,
and then to another, which answers. The cut ends once the keys are free, and before the first worker has given its candidates up.
Promise 2: a key has one sandbox. --control makes no cut.
"""
from collections import Counter
from rig import *

LIFETIME = 20
with Rig(workers=4, retention=2) as rig:
    for _ in range(3):  # a scheduler hedges only while other creates are being accepted
        rig.repeat(lambda: rig.send({"run": "other", "command": ["true"]}), 0.03)

    def send(key):
        return rig.send({"run": "r", "key": key, "command": ["sleep", str(LIFETIME)]})[1].get("id")
    keys = [f"k{i}" for i in range(24)]
    first = each(send, keys, 24)
    time.sleep(LIFETIME)
    if not CONTROL:
        rig.cut("worker-3", ["worker-0", "worker-1", "worker-2"])
    retried = {key for key, was, got in zip(keys, first, each(send, keys, 24)) if was and got == was}
    if not retried:
        broken("no retry was answered with its sandbox")
    until(lambda: all(rig.key_is_free("r", key) for key in retried), 13)
    rig.heal()
    time.sleep(LIFETIME + 8)
    twice = [key for key, n in Counter(r["key"] for r in rig.feed("r")[0] if r["key"] in retried).items() if n > 1]
    verdict(twice, f"{len(twice)} of {len(retried)} keys ran again, though each call was answered with the first sandbox")
