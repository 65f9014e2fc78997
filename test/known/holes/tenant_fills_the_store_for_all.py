# Known issue (Tenants): One tenant's results can fill the store, and the others' are then not stored until there is room.
# Schedulers' CPU and connections, workers' bandwidth for images and their room for templates are not divided either.

"""On a store of 32 MiB, one tenant prints 64 MiB, and then another prints one. With --control the first prints little."""

import copy
import hashlib
import secrets

from rig import CONTROL, need, sh, small_cluster, until, verdict
from rig.api import API
from rig.script import cleanups

cluster = small_cluster(tls=True)
store = cluster.dir / "store"
sh(f"mkdir {store} && mount -t tmpfs -o size=32m none {store}")
cleanups.callback(sh, f"umount --lazy {store}")
cluster.up()


def add_tenant(name: str) -> API:
    token, api = secrets.token_hex(24), copy.copy(cluster.api)
    status, answer = api.call("PUT", f"/v1/tenants/{name}", {"token_sha256": hashlib.sha256(token.encode()).hexdigest()})
    need(status == 200, f"adding a tenant got {status} {answer}")
    api.headers = {"Authorization": f"Bearer {token}"}
    need(until(lambda: api.call("GET", "/v1/tenants")[0] == 200, 20), "the token is not served")
    return api


def is_stored(api: API, size: int) -> bool:
    box = api.create(command=["head", "-c", str(size), "/dev/urandom"])
    need(until(lambda: api.state(box) == "exited", 30), "a job did not end")
    return api.call("GET", f"/v1/sandboxes/{box}/result?wait_s=10")[0] == 200


greedy, modest = add_tenant("greedy"), add_tenant("modest")
all(is_stored(greedy, 10 if CONTROL else 1_000_000) for _ in range(64))
stored = is_stored(modest, 1_000_000)
verdict(not stored, f"the other tenant's result was {'' if stored else 'not '}stored")
