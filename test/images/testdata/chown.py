"""A chown to an ID that the sandbox lacks is allowed and refused exactly as one to nobody is."""

import ctypes
import errno
import os
import tempfile

NOBODY = 65534
libc = ctypes.CDLL(None, use_errno=True)


def become(uid, groups=()):
    os.setgroups(groups)
    os.setgid(uid)
    os.setuid(uid)


def at_address(address, to):
    if libc.chown(ctypes.c_void_p(address), to, -1):
        raise OSError(ctypes.get_errno(), "")


CASES = {
    "path": lambda to: os.chown("dir/file", to, -1),
    "absolute": lambda to: os.chown(os.path.abspath("dir/file"), 7, to),
    "link": lambda to: os.chown("link", to, to),
    "the link itself": lambda to: os.lchown("link", to, to),
    "descriptor": lambda to: os.fchown(os.open("dir/file", os.O_RDONLY), to, -1),
    "descriptor's path": lambda to: os.chown(f"/proc/self/fd/{os.open('dir/file', os.O_PATH)}", to, -1),
    "in a directory": lambda to: os.chown("file", to, 8, dir_fd=os.open("dir", os.O_PATH)),
    "in a file": lambda to: os.chown("file", to, 8, dir_fd=os.open("dir/file", os.O_PATH)),
    "closed": lambda to: os.fchown(99, to, to),
    "missing": lambda to: os.chown("none", to, to),
    "empty": lambda to: os.chown("", to, to),
    "too long": lambda to: os.chown("a/" * 3000, to, to),
    "no address": lambda to: at_address(8, to),
    "not the sandbox's": lambda to: os.chown("/proc/uptime", to, to),
    "changed root": lambda to: (os.chroot("dir"), os.chown("/../file", to, to)),
    "not root": lambda to: (become(7), os.chown("mine", to, -1)),
    "not its group": lambda to: (become(7), os.chown("mine", -1, to)),
    "its group": lambda to: (become(7, [*range(100, 2000), NOBODY]), os.chown("mine", -1, to)),
    "not searchable": lambda to: (become(7, [NOBODY]), os.chown("dir/file", -1, to)),
    "root for now no more": lambda to: (os.seteuid(7), os.chown("mine", to, -1)),
}


def outcome(case, to):
    os.chdir(tempfile.mkdtemp())
    os.chmod(".", 0o755)
    os.mkdir("dir", 0o700)
    os.symlink("dir/file", "link")
    for name in "dir/file", "mine":
        os.mknod(name)
        os.chown(name, 7, 7)
        os.chmod(name, 0o6755)
    if not (child := os.fork()):
        try:
            case(to)
        except OSError as error:
            os._exit(error.errno)
        os._exit(0)
    code = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
    files = map(os.lstat, [".", "dir", "dir/file", "link", "mine"])
    return errno.errorcode.get(code, code), [(file.st_uid, file.st_gid, file.st_mode) for file in files]


for name, case in CASES.items():
    want, got = outcome(case, NOBODY), outcome(case, 100_000)
    assert got == want, f"{name}: {got}, and for nobody {want}"
