# Known issue (Hostile nodes): A worker that has been taken over can claim a key that it guesses, so that the key's owner gets 409 or the
# wrong sandbox.

"""One worker's certificate binds a key that it has guessed to an ID of its own, before the key's
owner has sent it.

Promise 2: a key gives its owner's sandbox. docs/security.md lists this as not protected. --control
guesses another key.
"""

import base64
import hashlib

from _intruder import Intruder
from rig import CONTROL, Cluster, verdict

cluster = Cluster(collectors=2, workers=3, runtime="simulated", tls=True, gomaxprocs=4).up()
intruder = Intruder(cluster)
joined = intruder.join("bad-0", boot=1)
intruder.keep_lease("bad-0", joined["incarnation"])
panel = intruder.join("bad-1", boot=2)["panel"]
key = hashlib.sha256(b"step/other" if CONTROL else b"step/task-1").digest()[:16]
claim = {
    "key": base64.b64encode(key).decode(),
    "id": {"incarnation": joined["incarnation"], "seq": int(joined.get("first_seq", 0)) + 1},
    "spec_hash": 1,
    "run": "step",
    "worker": "bad-0",
}
seat = panel["seats"][0]
print(
    intruder.call(seat["address"], "Witness.Relay", panel=panel, boot=seat["boot"], claims=[claim])
)
request = {"run": "step", "key": "task-1", "command": ["true"]}
status, answer = cluster.api.call("POST", "/v1/sandboxes", request, timeout_s=15)
own_sandbox = status == 200 and answer["worker"].startswith("worker")
verdict(not own_sandbox, f"the owner's first create got {status} {answer}")
