"""What the tests of E2B's deadlines share."""

import os
import subprocess

import e2b
from rig import need, spawn
from rig.cluster import BINARY


def sandbox_behind_proxy(cluster):
    """Returns one of E2B's sandboxes, and the process of the proxy that serves it."""
    trainer = ["sh", "-c", 'echo "$E2B_API_URL"; exec sleep infinity']
    command = [BINARY, "proxy", "--url", cluster.api.url, "--", *trainer]
    proxy = spawn(command, stdout=subprocess.PIPE, text=True)
    url = need(proxy.stdout.readline().strip(), "the proxy did not start")
    os.environ.update(E2B_API_URL=url, E2B_SANDBOX_URL=url, E2B_API_KEY="e2b_" + "0" * 40)
    box = e2b.Sandbox.create()
    box.commands.run("true")
    return box, proxy


def outcome_of(box, command, timeout_s):
    try:
        return box.commands.run(command, timeout=timeout_s)
    except e2b.SandboxException as error:
        return error
