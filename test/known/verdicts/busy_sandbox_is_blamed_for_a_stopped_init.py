# Known issue (Verdicts): A file call that waits a whole minute for a stopped helper, or for one of the kernel's locks,
# gets 409 and not 503 if one of its sandbox's programs is computing then.

"""The host stops a sandbox's init, while its program computes. With --control the program sleeps.

Promise: a failure of the platform never looks like a program's.
"""

import os

from rig import CONTROL, host, need, small_cluster, until, verdict

PROGRAM = ["sleep", "902"] if CONTROL else ["sh", "-c", "while :; do :; done"]


def namespace(pid):
    return os.readlink(f"/proc/{pid}/ns/pid")


cluster = small_cluster().up()
box = cluster.api.create_running(command=PROGRAM, timeout_s=300, cpu_millis=100)
need(until(lambda: host.find_program(cluster.worker, *PROGRAM), 30), "the program was not found")
own = namespace(host.find_program(cluster.worker, *PROGRAM))
init = next(pid for pid in host.descendants(cluster.worker.process.pid) if namespace(pid) == own)
with host.stopped([init]):
    status, answer = cluster.api.call("PUT", f"/v1/sandboxes/{box}/file", {"path": "f", "content": "eA=="}, timeout_s=130)
verdict(status == 409, f"the call gets {status}: {answer.get('message')}")
