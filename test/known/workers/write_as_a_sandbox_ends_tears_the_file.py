# Known issue (Verdicts): If a sandbox with no image ends while a file of over 256 KiB is written again, its result has half of each version.
"""Promise (X5): a file is written whole or not at all. With --control the old file is small."""

import base64

from rig import CONTROL, small_cluster, verdict

OLD, NEW = bytes(1000 if CONTROL else 12_000_000), b"n" * 12_000_000
PROGRAM = f"""
import os
old = open("f", "wb+", 0); old.write(bytes({len(OLD)})); open("ready", "w")
while os.pread(old.fileno(), 1, 0) != b"n" and len(os.listdir()) == 2: pass
os._exit(0)
"""

api = small_cluster().up().api
for _ in range(5):
    box = api.create_running(command=["python3", "-c", PROGRAM], output_files=["f"], max_result_bytes=16 << 20)
    api.exec(box, "sh", "-c", "until [ -e ready ]; do sleep 0.1; done")
    answer = api.call("PUT", f"/v1/sandboxes/{box}/file", {"path": "f", "content": base64.b64encode(NEW).decode()})
    found = base64.b64decode(api.call("GET", f"/v1/sandboxes/{box}/result?wait_s=20")[1]["files"][0]["content"])
    if found not in (OLD, NEW):
        verdict(True, f"the write got {answer}, and the file has {found.count(b'n')} new bytes")
verdict(False, "each file was whole")
