"""A collector is started on an old copy of its store. The copy has the cell ID, so results that are intact in the real store read result_lost."""
from rig import *

rig = Rig()
rig.stored("earlier", 1)
shutil.copytree(rig.store, f"{DIR}/copy")
ids = rig.stored("run", 10)
rig.restart("collector", "--store", rig.store if CONTROL else f"{DIR}/copy")
feed = Feed(rig, "run").wait_for(ids, 15)
verdict(bool(feed.result_lost), f"{len(feed.result_lost)} of 10 intact results read result_lost")
