"""The cluster of the tests in this folder."""

from rig import Cluster, need, until


def start_cell():
    """Each ledger node has a machine of its own, and the sandboxes are simulated."""
    return Cluster(
        workers=3,
        slots=64,
        runtime="simulated",
        own_machine=("ledger",),
        in_memory=True,
        gomaxprocs=2,
    ).up()


def start_sleepers(api, count):
    """Starts sandboxes in the run `live`. Returns their IDs once all read running."""
    ids = api.create_batch(range(count), run="live", command=["sleep", "600"])
    need(until(lambda: set(api.states(ids)) == {"running"}, 20), "the sandboxes did not start")
    return ids
