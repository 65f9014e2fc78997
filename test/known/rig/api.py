"""A client of a scheduler's HTTP API."""

import base64
import dataclasses
import json
import ssl
import urllib.error
import urllib.request
import uuid

from .script import need, until

NO_ANSWER = 0  # in place of an HTTP status
RETRYABLE = (NO_ANSWER, 429, 503)


@dataclasses.dataclass
class Outcome:
    """How a sandbox ended. The reason is its result's, "lost", or the status of a failed create."""

    reason: str
    exit_code: int | None = None
    stdout: str = ""
    stderr: str = ""

    @property
    def succeeded(self):
        return self.reason == "completed" and self.exit_code == 0

    @property
    def blames_platform(self):
        """The platform says that it failed, so the caller can try again."""
        return self.reason in ("lost", "429", "503")

    def __str__(self):
        exit_code = "" if self.exit_code is None else f", exit {self.exit_code}"
        complaint = self.stderr.strip().partition("\n")[0][:150]
        return self.reason + exit_code + (f" ({complaint})" if complaint else "")


class API:
    def __init__(self, address, credentials=None):
        """credentials is a client's directory, from `swarmbox credentials`."""
        self.url = f"http://{address}"
        self.headers = {}
        self.tls = None
        if credentials:
            self.url = f"https://{address}"
            token = (credentials / "token").read_text().strip()
            self.headers["Authorization"] = f"Bearer {token}"
            self.tls = ssl.create_default_context(cafile=credentials / "ca.pem")
            self.tls.verify_flags &= ~ssl.VERIFY_X509_STRICT

    def call(self, method, path, body=None, timeout_s=70):
        """Returns the status and the answer. Of a stream, the answer is the last message."""
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(self.url + path, data, self.headers, method=method)
        try:
            response = urllib.request.urlopen(request, timeout=timeout_s, context=self.tls)
        except urllib.error.HTTPError as error:
            response = error
        except OSError as error:
            return NO_ANSWER, {"message": str(error)}
        lines = response.read().splitlines()
        return response.status, json.loads(lines[-1]) if lines else {}

    def fleet(self):
        return {"cells": [], "workers": []} | self.call("GET", "/v1/fleet")[1]

    def try_create(self, within_s=20, **request):
        """Sends one key again while its error is retryable. Returns the last status and answer."""
        request.setdefault("key", uuid.uuid4().hex)
        status, answer = NO_ANSWER, {}

        def is_final():
            nonlocal status, answer
            status, answer = self.call("POST", "/v1/sandboxes", request)
            return status not in RETRYABLE

        until(is_final, within_s)
        return status, answer

    def create(self, **request):
        """Returns the sandbox's ID."""
        status, answer = self.try_create(within_s=60, **request)
        need(status == 200, f"a create got {status} {answer}")
        return answer["id"]

    def create_running(self, **request):
        """Returns the sandbox's ID once it reads running."""
        box = self.create(**request)
        need(until(lambda: self.state(box) == "running", 10, 0.05), "a sandbox did not start")
        return box

    def create_batch(self, keys, **request):
        """Sends the keys in one call, and again those that were not accepted. Returns the IDs."""
        keys = [str(key) for key in keys]
        ids = {}

        def all_accepted():
            left = [key for key in keys if key not in ids]
            batch = {"requests": [request | {"key": key} for key in left]}
            answers = self.call("POST", "/v1/sandboxes:batchCreate", batch)[1].get("answers", [])
            for key, answer in zip(left, answers, strict=False):
                if answer.get("sandbox"):
                    ids[key] = answer["sandbox"]["id"]
            return len(ids) == len(keys)

        need(until(all_accepted, 20), "the sandboxes were not accepted")
        return list(ids.values())

    def state(self, box):
        return self.call("GET", f"/v1/sandboxes/{box}")[1].get("state")

    def get_batch(self, ids):
        """Returns a sandbox or an error for each ID, or nothing if the call fails."""
        body = self.call("POST", "/v1/sandboxes:batchGet", {"ids": ids}, timeout_s=20)[1]
        return body.get("answers", [])

    def states(self, ids):
        """Returns each sandbox's state, or its error's code."""
        states = [state_in(answer) for answer in self.get_batch(ids)]
        return states or ["unavailable"] * len(ids)

    def count_running(self, run):
        return len(self.call("GET", f"/v1/runs/{run}/sandboxes?state=running")[1]["sandboxes"])

    def outcome(self, box, within_s=40):
        """Waits for the sandbox to end."""

        def look():
            sandbox = self.call("GET", f"/v1/sandboxes/{box}")[1]
            if sandbox.get("state") == "lost" or sandbox.get("result_lost"):
                return Outcome("lost")
            status, result = self.call("GET", f"/v1/sandboxes/{box}/result?wait_s=0.5")
            if status != 200:
                return None
            stdout, stderr = _text(result.get("stdout")), _text(result.get("stderr"))
            return Outcome(result["reason"], result.get("exit_code"), stdout, stderr)

        return need(until(look, within_s), f"no result in {within_s} s")

    def run(self, **request):
        """Creates a sandbox, and waits for it to end."""
        status, answer = self.try_create(**request)
        if status != 200:
            return Outcome(str(status), stderr=answer["message"])
        return self.outcome(answer["id"])

    def runs_once(self, **request):
        """Sends one create. Says whether it was accepted, and its result came within 3 s."""
        status, answer = self.try_create(within_s=0, **request)
        if status != 200:
            return False
        return self.call("GET", f"/v1/sandboxes/{answer['id']}/result?wait_s=3")[0] == 200

    def exec(self, box, *command):
        """Returns the last message, once the command has ended."""
        path = f"/v1/sandboxes/{box}/exec"
        status, last = self.call("POST", path, {"command": command}, timeout_s=120)
        need(status == 200, f"a command got {status} {last}")
        return last


def state_in(answer):
    """The state, or the error's code, in one answer of a batch."""
    return answer["sandbox"]["state"] if answer.get("sandbox") else answer["error"]["code"]


def _text(encoded):
    return base64.b64decode(encoded or "").decode(errors="replace")
