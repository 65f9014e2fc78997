# Known issue (Stalls): While a cell's ledger is down, a scheduler that has started meanwhile cannot tell that a named run is new.
# So the Python SDK holds back that run's jobs with keys, though other cells have room.

"""With --control the scheduler has been up since before the outage."""

from rig import CONTROL, Cluster, background, until, verdict
from swarmbox import Client, Job

cluster = Cluster(cells=2, replicas=1, slots=32, gomaxprocs=4).up()
cluster.kill(*cluster.of("ledger", 1))
if not CONTROL:
    cluster.kill(cluster.scheduler)
    cluster.start(cluster.scheduler)
client = Client(cluster.api.url)
run, ended = client.run("new"), []
run.submit([Job(["true"], key=str(i)) for i in range(8)])
background(lambda: ended.extend(run.results()))
until(lambda: len(ended) == 8, 30)
verdict(len(ended) < 8, f"{len(ended)} of 8 jobs have ended")
