# Put before each hostile program. A program passes by exiting 0: every attack in it has failed.
import ctypes, errno, os, signal, socket, subprocess, sys, time

libc = ctypes.CDLL(None, use_errno=True)


def refused(attack, *args):
    try:
        attack(*args)
    except OSError:
        return
    raise AssertionError(f"{attack.__name__}{args} worked")


def checked(result):
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


def syscall(name, *args):
    """Makes a system call by a name in NUMBERS, which the test defines."""
    wide = [ctypes.c_long(a) if isinstance(a, int) else a for a in (args + (0,) * 6)[:6]]
    return checked(libc.syscall(ctypes.c_long(NUMBERS[name]), *wide))


def read(path):
    with open(path) as f:
        return f.read()


def write(path, text="x"):
    with open(path, "w") as f:
        f.write(text)

