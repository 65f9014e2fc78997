"""One worker's certificate puts IDs that never existed in a run's feed, as an honest worker's lost sandboxes.

Any worker can be a witness, and the ledger cannot check a witness's report of an ended incarnation's sandbox.
--control leaves out the call to Adopt."""
from rig import *

with Rig(workers=1, tls=True) as rig:
    bad = Intruder(rig).join()
    box = rig.create(run="step", command=["true"])
    rig.result(box)
    honest, never_given = int(box["id"].split("-")[2], 36), 1 << 40
    rig.stop("good-0")
    for _ in until(25, 1):
        if not CONTROL:
            bad.call(LEDGERS[0], "Ledger.Adopt", winners=[{"id": {"incarnation": honest, "seq": never_given}, "run": "step"}])
        false = [id for id in rig.feed("step") if id != box["id"]]
        if false: break
verdict(false, f"the feed has {len(false)} IDs that nobody was given")
