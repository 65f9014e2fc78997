"""One byte of a worker's cached image is changed while a sandbox runs in it. The sandbox then reads that file.
Promise (docs/guarantees.md): a fault "never causes a wrong answer". With --control nothing is changed."""
from rig import *
from _registry import Registry

NOTE = b"a note that is found only here. " * 32768
image = Registry().push("task", {"note": NOTE})
with Rig() as rig:
    box = rig.begin(image=image, command=["sleep", "60"])
    cached = [p for p in Path(rig.dir, "worker-0").glob("images/*") if p.is_file()] or broken("no cached image was found")
    with open(cached[0], "r+b") as file:
        file.seek(file.read().index(NOTE[:4096]) + len(NOTE) // 2)
        if not CONTROL: file.write(b"#")
        file.flush()
        os.fsync(file.fileno())
    seen = rig.exec(box, "grep", "-c", "#", "/note")
verdict(seen.succeeded, f"a search for the damage gave: {seen}")
