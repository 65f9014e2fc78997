# Known issue (Workers): On a small host whose memory is all promised, a request of about 100 MiB can take memory that a sandbox has requested.
# If the sandbox grows to its limit just then, it is `lost`. Each of the host's workers can hold one such request.

"""Two workers share 2 GiB. Each is sent a command with 90 MiB of stdin, and then a neighbour grows to its limit. The control sends little."""

import base64
import time

from _host import memory_host, states
from rig import CONTROL, background, need, small_cluster, until, verdict

HOST_MIB, MARGIN_MIB, READER_MIB = 2048, 256, 16
LARGE_MIB = HOST_MIB - MARGIN_MIB - 2 * READER_MIB

cluster = small_cluster(workers=2, slots=8)
memory_host(HOST_MIB).holds(*cluster.of("worker"))
api = cluster.up().api
readers = {}  # by worker


def each_worker_has_a_reader():
    box = api.create_running(idle=True, memory_mib=READER_MIB)
    if readers.setdefault(api.call("GET", f"/v1/sandboxes/{box}")[1]["worker"], box) != box:
        api.call("DELETE", f"/v1/sandboxes/{box}")
    return len(readers) == 2


need(until(each_worker_has_a_reader, 20), "one worker took every sandbox")
large = api.create_running(idle=True, memory_mib=LARGE_MIB)

stdin = base64.b64encode(bytes(1 if CONTROL else 90 << 20)).decode()
for box in readers.values():
    background(api.call, "POST", f"/v1/sandboxes/{box}/exec", {"command": ["sleep", "40"], "stdin": stdin})
    time.sleep(5)
grow = ["python3", "-c", f"held = b'x' * ({LARGE_MIB - 20} << 20)"]
status, last = api.call("POST", f"/v1/sandboxes/{large}/exec", {"command": grow})
time.sleep(3)
verdict(states(api, [large])["lost"], f"a command within its sandbox's limit got {status} {last}")
