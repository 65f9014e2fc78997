# Known issue (Results): A draining worker waits only 5 s, and not a minute, for a second reading of a command whose exit it has sent.

"""A worker is drained, and a keyed command's output is read again 20 s after its sandbox has ended. The control has no drain."""

import time
import urllib.error
import urllib.request

from rig import CONTROL, need, small_cluster, until, verdict

api = small_cluster(workers=2).up().api
box = api.create_running(command=["sleep", "5"], memory_mib=64)
path = f"/v1/sandboxes/{box}"


def run() -> int:
    try:
        with urllib.request.urlopen(f"{api.url}{path}/exec", b'{"command": ["true"], "key": "tests"}') as answer:
            answer.read()
            return answer.status
    except urllib.error.HTTPError as error:
        return error.code


need(run() == 200, "the command failed")
if not CONTROL:
    worker = api.call("GET", path)[1]["worker"]
    need(api.call("POST", f"/v1/workers/{worker}/drain")[0] == 200, "the drain was refused")
need(until(lambda: api.state(box) == "exited", 20), "the sandbox did not end")
time.sleep(20)
status = run()
verdict(status != 200, f"20 s after the sandbox's end, the read got {status}")
