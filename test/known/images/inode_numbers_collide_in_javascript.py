"""No fault. A sandbox with an image reads the inode numbers of two of its files. JavaScript keeps such a number in a double,
so a Node.js program that compares them takes two files for one. Under Docker the numbers are small.
Promise (docs/images.md): a sandbox with an image "behaves as a container does". With --control the sandbox makes the files."""
from rig import *
from _registry import Registry

image = Registry().push("task", {} if CONTROL else {"a": b"a", "b": b"b"})
with Rig() as rig:
    seen = rig.run(image=image, command=["sh", "-c", ("touch /a /b; " if CONTROL else "") + "stat -c %i /a /b"])
if not seen.succeeded: broken(seen)
a, b = map(int, seen.stdout.split())
verdict(float(a) == float(b), f"the inode numbers are {a} and {b}")
