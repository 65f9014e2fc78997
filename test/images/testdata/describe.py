"""Prints all that a snapshot keeps of each file."""
import hashlib, os, stat

def content(path):
    digest, fd, at = hashlib.sha256(), os.open(path, os.O_RDONLY), 0
    size = os.fstat(fd).st_size
    for at in range(0, size, 1 << 20) if size < 1 << 30 else (0, 1 << 20, 1 << 30, 1 << 36, size - 5):
        digest.update(os.pread(fd, 1 << 20, at))
    os.close(fd)
    return size, digest.hexdigest()

def describe(path, first_names={}):
    s = os.lstat(path)
    attributes = sorted((name, os.getxattr(path, name, follow_symlinks=False)) for name in os.listxattr(path, follow_symlinks=False))
    data = content(path) if stat.S_ISREG(s.st_mode) else os.readlink(path) if stat.S_ISLNK(s.st_mode) else None
    links = None if stat.S_ISDIR(s.st_mode) else (s.st_nlink, first_names.setdefault(s.st_ino, path))
    print(path, oct(s.st_mode), s.st_uid, s.st_gid, s.st_mtime_ns, links, attributes, data)
    for name in sorted(os.listdir(path)) if stat.S_ISDIR(s.st_mode) else ():
        describe(path + b"/" + name)

for name in sorted(set(os.listdir(b"/")) - {b"dev", b"proc", b"sys", b"usr"}):
    describe(b"/" + name)
