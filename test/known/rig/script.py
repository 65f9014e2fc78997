"""How a test begins, waits and ends."""

import atexit
import contextlib
import os
import signal
import subprocess
import sys
import threading
import time
import traceback

CONTROL = "--control" in sys.argv
LIMIT_S = 240

# What is put here is undone when the test ends, the last first.
cleanups = contextlib.ExitStack()


def enter_namespaces():
    """Runs the test again with a network and mounts of its own, and with no HTTP proxy."""
    if "IN_RIG" not in os.environ:
        env = {k: v for k, v in os.environ.items() if not k.lower().endswith("_proxy")}
        command = ["unshare", "--net", "--mount", sys.executable, "-B", "-u", *sys.argv]
        os.execvpe("unshare", command, env | {"IN_RIG": "1", "GRPC_VERBOSITY": "NONE"})
    atexit.register(cleanups.close)
    sys.excepthook = _report_crash
    signal.signal(signal.SIGTERM, lambda *_: need(False, "it was told to stop"))
    signal.signal(signal.SIGALRM, lambda *_: need(False, f"no verdict in {LIMIT_S} s"))
    signal.alarm(LIMIT_S)
    sh("ip link set lo up")


def verdict(bug, text):
    """Ends the test, and says whether it saw its bug."""
    if bug:
        _exit(1, f"BUG: {text}")
    _exit(0, f"ok: {text}")


def need(value, why):
    """Returns the value if it is true. Otherwise it ends the test with no verdict."""
    if not value:
        _exit(2, f"not set up: {why}")
    return value


def _report_crash(kind, error, trace):
    traceback.print_exception(kind, error, trace)
    need(False, repr(error))


def _exit(code, line):
    """Waits for no other thread, since a client under test may be stuck."""
    print(line, flush=True)
    try:
        cleanups.close()
    finally:
        os._exit(code)


def until(check, seconds, every_s=0.1):
    """Returns the first true value of check(), or its last once the time has passed."""
    deadline = time.monotonic() + seconds
    while True:
        value = check()
        if value or time.monotonic() > deadline:
            return value
        time.sleep(every_s)


def background(work, *args):
    threading.Thread(target=work, args=args, daemon=True).start()


def sh(script, stdin=None):
    subprocess.run(["sh", "-ec", script], input=stdin, text=True, check=True)


def spawn(command, **options):
    """Starts a process, which is killed when the test ends."""
    process = subprocess.Popen([str(word) for word in command], **options)
    cleanups.callback(process.kill)
    return process
