"""No fault. An image's working directory is in /dev, outside /dev/shm. Docker makes it at the start.
Promise (docs/images.md): "A sandbox can run in any OCI image". With --control it is in /dev/shm."""
from rig import *
from _registry import Registry

image = Registry().push("task", WorkingDir="/dev/shm/work" if CONTROL else "/dev/work")
with Rig() as rig:
    seen = rig.run(image=image, command=["true"])
verdict(seen.reason == "failed_to_start", str(seen))
