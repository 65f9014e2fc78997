"""Changes an image's files in every way that a snapshot must keep, and then waits with some writes unsynced."""
import mmap, os, shutil, socket, struct, time

def write(path, text="text"):
    with open(path, "w") as file:
        file.write(text)

os.remove("/etc/issue")
shutil.rmtree("/old/emptied"); os.mkdir("/old/emptied"); write("/old/emptied/new")
os.rename("/old/renamed", "/old/beside"); os.remove("/old/beside/a")
os.rename("/old/beside/inner", "/old/beside/also")
os.mkdir("/new"); os.rename("/old/moved", "/new/moved"); os.rename("/new/moved/inner", "/inner")
os.rename("/old/left", "/old/swap"); os.rename("/old/right", "/old/left"); os.rename("/old/swap", "/old/right")
os.rename("/old/gone/inner", "/old/emptied/saved"); shutil.rmtree("/old/gone"); write("/old/gone")
os.remove("/old/file"); os.mkdir("/old/file")
os.remove("/old/link"); os.mkdir("/old/link"); write("/old/link/a")

os.chdir("/new")
for name in ".wh.x", ".wh..wh..opq", "line\nbreak", b"\xff\xfe", "-", "n" * 255, " ":
    write(name)
write("first"); os.link("first", "second"); os.link("first", "/third"); os.link("/etc/passwd", "lower")
os.symlink("/../../etc/shadow", "out"); os.link("out", "out2", follow_symlinks=False); os.lchown("out", 5, 6)
os.mkfifo("fifo"); socket.socket(socket.AF_UNIX).bind("socket")
write("owned"); os.chown("owned", 65535, 1234); os.chmod("owned", 0o6711)
os.mkdir("closed"); write("closed/inside"); os.chmod("closed", 0)
for name, ns in ("dated", 1234567890123456789), ("ancient", -10**17 + 5), ("future", 5 * 10**18):
    write(name); os.utime(name, ns=(ns, ns))
write("tagged"); os.setxattr("tagged", "user.a", b"\0\1"); os.setxattr("tagged", "user.empty", b"")
os.setxattr("/new", "user.overlay.opaque", b"y")
write("capable"); os.setxattr("capable", "security.capability", struct.pack("<5I", 0x02000001, 1 << 13, 0, 0, 0))
acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *e) for e in [(1, 7, -1), (2, 5, 77), (4, 5, -1), (16, 5, -1), (32, 0, -1)])
os.mkdir("listed"); os.setxattr("listed", "system.posix_acl_default", acl); write("listed/heir"); os.mkfifo("listed/fifo")
with open("sparse", "wb") as file:
    file.seek(1 << 20); file.write(b"middle"); file.seek(1 << 36); file.write(b"far"); file.truncate(1 << 37)
write("empty", ""); write("hole", ""); os.truncate("hole", 12345)
with open("reserved", "wb") as file:
    os.posix_fallocate(file.fileno(), 0, 1 << 20); file.seek(70000); file.write(b"inside")
with open("large", "wb") as file:
    file.write(os.urandom(3_000_001))
os.makedirs("d/" * 200)
with open("mapped", "w+b") as file:
    file.truncate(1 << 20)
    mapping = mmap.mmap(file.fileno(), 0)
mapping[500_000:500_008] = b"unsynced"
write("/tmp/ready")
time.sleep(3600)
