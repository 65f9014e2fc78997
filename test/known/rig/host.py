"""The host's processes, and faults that it can give them."""

import contextlib
import ctypes
import os
import signal
import struct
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


def _signal_all(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):  # it has ended since it was listed
            os.kill(pid, number)


def forbid_bpf():
    """From now on, bpf fails with EPERM in this process and those that it starts. For x86-64."""
    load_call, jump_if_equal, give = 0x20, 0x15, 0x06
    bpf, eperm, allow = 321, 0x50001, 0x7FFF0000
    steps = [
        (load_call, 0, 0, 0),
        (jump_if_equal, 0, 1, bpf),
        (give, 0, 0, eperm),
        (give, 0, 0, allow),
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    program = struct.pack("HP", len(steps), ctypes.addressof(code))
    set_seccomp, filter_mode = 22, 2
    need(ctypes.CDLL(None).prctl(set_seccomp, filter_mode, program) == 0, "it needs seccomp")
