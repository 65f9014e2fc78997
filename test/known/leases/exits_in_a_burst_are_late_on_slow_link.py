# Known issue (Keys): On links with a second's delay each way, a worker that starts hundreds of sandboxes at once can be over 5 s behind in
# the lists, with starts beyond 4,000, and with exits whose results are held up too. So can any status of a worker whose ledger is overloaded.
# Its statuses and the lists say `stale` meanwhile.

"""On a slow link, the exits of a worker that has many new sandboxes to publish are read over 5 s
late. They do say `stale`.

Every packet between the worker and its ledgers takes 0.95 s. Then it starts 400 sandboxes that exit
at once, with 700 bytes of labels each. --control starts only 5.
"""

import time

from rig import CONTROL, Cluster, network, verdict

COUNT = 5 if CONTROL else 400

cluster = Cluster(
    slots=500, runtime="simulated", own_machine=("ledger", "worker"), in_memory=True, gomaxprocs=2
).up()
cluster.kill(*cluster.of("collector"))  # or the results would bring the exits
network.delay([cluster.worker], cluster.of("ledger"), 0.95)
time.sleep(4)
labels = {"task": "x" * 700}
ids = cluster.api.create_batch(range(COUNT), run="batch", command=["true"], labels=labels)
time.sleep(6)
late = COUNT - cluster.api.states(ids).count("exited")
verdict(late, f"{late} of {COUNT} sandboxes did not read exited 6 s after their creates")
