# Known issue (Workers): On a small host whose memory is all promised, a request of about 100 MiB can take memory that a sandbox has requested.
# If the sandbox grows to its limit just then, it is `lost`. Each of the host's workers can hold two such requests.

"""Two workers share 2 GiB. Each is sent a command with 90 MiB of stdin, and then a neighbour grows to its limit. The control sends little."""

import base64
import time

from _host import memory_host, states
from rig import CONTROL, background, small_cluster, verdict

HOST_MIB, MARGIN_MIB, READER_MIB, SLOTS = 2048, 256, 16, 4
LARGE_MIB = HOST_MIB - MARGIN_MIB - 2 * READER_MIB

cluster = small_cluster(workers=2, slots=SLOTS)
memory_host(HOST_MIB).holds(*cluster.of("worker"))
api = cluster.up().api
boxes = [api.create_running(idle=True, memory_mib=READER_MIB, cpu_millis=100) for _ in range(SLOTS + 1)]  # too many for one worker
readers = {api.call("GET", f"/v1/sandboxes/{box}")[1]["worker"]: box for box in boxes}
for box in set(boxes) - set(readers.values()):
    api.call("DELETE", f"/v1/sandboxes/{box}")
large = api.create_running(idle=True, memory_mib=LARGE_MIB)

stdin = base64.b64encode(bytes(1 if CONTROL else 90 << 20)).decode()
for box in readers.values():
    background(api.call, "POST", f"/v1/sandboxes/{box}/exec", {"command": ["sleep", "40"], "stdin": stdin})
    time.sleep(5)
grow = ["python3", "-c", f"held = b'x' * ({LARGE_MIB - 20} << 20)"]
status, last = api.call("POST", f"/v1/sandboxes/{large}/exec", {"command": grow})
time.sleep(3)
verdict(states(api, [large])["lost"], f"a command within its sandbox's limit got {status} {last}")
