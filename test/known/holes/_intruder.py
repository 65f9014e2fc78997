"""Someone who has the certificate of the machine `bad`, and nothing else."""

import itertools
import json
import subprocess
import threading
import time
from pathlib import Path

from rig import background, need, sh, spawn


def build(cluster, name):
    """Builds _NAME.go.txt inside the project. Returns a command that gives it the certificate."""
    package = f"./internal/lab/{name}"
    source = Path(__file__).resolve().parent / f"_{name}.go.txt"
    overlay = cluster.dir / "overlay.json"
    overlay.write_text(json.dumps({"Replace": {f"{Path(package).resolve()}/main.go": str(source)}}))
    binary = cluster.dir / name
    sh(f"CGO_ENABLED=0 go build -buildvcs=false -overlay {overlay} -o {binary} {package}")
    return [binary, cluster.ledger_list, cluster.credentials / "workers/bad"]


class Intruder:
    """Makes the calls that nodes make to each other."""

    def __init__(self, cluster):
        self._ledger = cluster.of("ledger")[0].address
        pipe = subprocess.PIPE
        self._caller = spawn(build(cluster, "caller"), stdin=pipe, stdout=pipe, text=True)
        self._calling = threading.Lock()

    def call(self, address, method, **request):
        """Returns the response, or {"error": ...}."""
        line = json.dumps({"To": address, "Method": method, "Request": request})
        with self._calling:
            print(line, file=self._caller.stdin, flush=True)
            answer = json.loads(self._caller.stdout.readline())
        return answer.get("response", answer)

    def join(self, name, boot):
        """Joins as a worker that has no room. Returns the ledger's answer."""
        worker = {"name": name, "address": "127.0.0.1:1", "boot": boot}
        joined = self.call(self._ledger, "Ledger.Join", worker=worker, nonce=boot)
        need("incarnation" in joined, f"the intruder cannot join: {joined}")
        return joined

    def keep_lease(self, name, incarnation):
        """Renews each second. It says that it drains, so that it is never made a witness."""

        def renew():
            fields = {"name": name, "incarnation": incarnation, "draining": True, "echo": 0}
            for number in itertools.count(1):
                answer = self.call(self._ledger, "Ledger.Publish", number=number, **fields)
                fields["echo"] = max(fields["echo"], int(answer.get("number", 0)))
                time.sleep(1)

        background(renew)
