"""One worker's certificate binds a key that it has guessed to an ID of its own, before the key's owner has sent it.
Promise 2: a key gives its owner's sandbox. docs/security.md lists this as not protected. --control guesses another key."""
import hashlib
from rig import *

with Rig(workers=3, runtime="simulated", tls=True) as rig:
    bad = Intruder(rig).join()
    panel = bad.call(LEDGERS[0], "Ledger.Join", worker={"name": "bad-1", "address": "127.0.0.1:1", "boot": 2}, nonce=2).get("panel") or cannot("no panel")
    key = hashlib.sha256(b"step/other" if CONTROL else b"step/task-1").digest()[:16]
    claim = {"key": b64(key), "id": {"incarnation": bad.incarnation, "seq": bad.first_seq + 1}, "spec_hash": 1, "run": "step", "worker": "bad-0"}
    seat = panel["seats"][0]
    print(bad.call(seat["address"], "Witness.Relay", panel=panel, boot=seat["boot"], claims=[claim]))
    code, answer = rig.call("POST", "/v1/sandboxes", {"run": "step", "key": "task-1", "command": ["true"]})
verdict(code != 200 or not answer["worker"].startswith("good"), f"the owner's first create got {code} {answer}")
