"""A witness is taken over, and says that every candidate has won its key. The other two witnesses are honest, and know better.
Promise 2. docs/security.md lists this as not protected. With --control the witness only dies."""
from _lying_witness import *

with LyingRig() as rig:
    def create_all(): return [rig.create(run="step", key=f"k{n}", command=["sleep", "600"])["id"] for n in range(60)]
    before = create_all()
    rig.take_over()
    twice = sum(old != new for old, new in zip(before, create_all()))
verdict(twice, f"{twice} of 60 keys of live sandboxes got a second one")
