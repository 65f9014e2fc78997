"""No fault. A sandbox with an image reads the inode numbers of two of its files. JavaScript keeps
such a number in a double, so a Node.js program that compares them takes two files for one. Under
Docker the numbers are small.

Promise (docs/images.md): a sandbox with an image "behaves as a container does". With --control the
sandbox makes the files.
"""

from rig import CONTROL, need, small_cluster, verdict
from rig.images import serve_image

image = serve_image({} if CONTROL else {"a": b"a", "b": b"b"})
script = ("touch /a /b; " if CONTROL else "") + "stat -c %i /a /b"
seen = small_cluster().up().api.run(image=image, command=["sh", "-c", script])
need(seen.succeeded, seen)
a, b = map(int, seen.stdout.split())
verdict(float(a) == float(b), f"the inode numbers are {a} and {b}")
