"""The host's processes, and faults that it can give them."""

import contextlib
import ctypes
import os
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .script import need


def descendants(pid):
    """Lists each process before its children."""
    found = []
    with contextlib.suppress(OSError):
        for task in Path(f"/proc/{pid}/task").iterdir():
            for child in map(int, (task / "children").read_text().split()):
                found += [child, *descendants(child)]
    return found


def find_program(worker, *command):
    """Returns the pid of the process below the worker that runs this command, or None."""
    wanted = "".join(word + "\0" for word in command).encode()
    for pid in descendants(worker.process.pid):
        with contextlib.suppress(OSError):
            if Path(f"/proc/{pid}/cmdline").read_bytes() == wanted:
                return pid
    return None


def spawners(worker):
    """The processes that start an idle worker's sandboxes: all below it but the first."""
    return descendants(worker.process.pid)[1:]


@contextlib.contextmanager
def stopped(pids):
    """Meanwhile these processes do not run."""
    _signal_all(pids, signal.SIGSTOP)
    try:
        yield
    finally:
        _signal_all(pids, signal.SIGCONT)


@contextlib.contextmanager
def stopped_at_next_fork(pids):
    """Meanwhile these processes run until they fork, and their children do not run."""
    seize, trace_forks = 0x4206, 2
    with ThreadPoolExecutor(1) as tracer:  # they go on when its thread ends
        for pid in pids:
            call = tracer.submit(ctypes.CDLL(None).ptrace, seize, pid, None, ctypes.c_void_p(trace_forks))
            need(call.result() == 0, f"process {pid} cannot be traced")
        yield


def _signal_all(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):  # it has ended since it was listed
            os.kill(pid, number)
