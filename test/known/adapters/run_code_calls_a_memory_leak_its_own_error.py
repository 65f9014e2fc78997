# Known issue (Verdicts): With no `memory_limit_MB`, code that allocates for ever gets `SandboxError` from /run_code, and not `Failed`.

"""Promise (V1, V3): a program cannot make its own failure look like the platform's. --control names a limit."""

import json
import urllib.error
import urllib.request

from _tasks import one_worker, start_proxy
from rig import CONTROL, verdict

one_worker()
request = {"language": "python", "code": "a = []\nwhile True: a.append(b'a' * (50 << 20))", "run_timeout": 60, "memory_limit_MB": 512 if CONTROL else -1}
try:
    answer = json.load(urllib.request.urlopen(f"{start_proxy()}/run_code", json.dumps(request).encode()))
except urllib.error.HTTPError as error:
    answer = json.load(error)
verdict(answer["status"] != "Failed", f"the answer was {answer['status']}: {answer['message']}")
