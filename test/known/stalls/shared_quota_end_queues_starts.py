# Runs only by name, because it slows the whole host.
"""A lean worker with --shared-cpu-millis holds 4,000 sleeping real sandboxes. 23,000 empty cgroups stand for the rest of a full host's.
Four busy sandboxes then end the shared quota, so the worker gives each sandbox its own. Meanwhile a create comes every 50 ms.
Each must be refused, or start within 1 s of its acceptance: "Overload is refused, not queued." It needs about 3 GiB."""
import contextlib
from rig import *

SLEEPERS, HOST_CGROUPS = 4000, 27000
SHAPE = {"cpu_millis": 2000, "memory_mib": 16}


@contextlib.contextmanager
def full_host():
    v1 = Path("/sys/fs/cgroup/cpu")
    parent = (v1 if v1.exists() else v1.parent) / f"swarmbox-bug-{os.getpid()}"
    parent.mkdir()
    try:
        if not v1.exists():
            (parent / "cgroup.subtree_control").write_text("+cpu")
        for n in range(HOST_CGROUPS - SLEEPERS):
            (parent / str(n)).mkdir()
        yield
    finally:
        for path in [*filter(Path.is_dir, parent.iterdir()), parent]:
            path.rmdir()


with Cluster(workers=0, slots=SLEEPERS + 500, runtime="linux", start=False) as c:
    c.worker(0, 0, "--lean", "--shared-cpu-millis", 2000, "--cpu-millis", 2000 * c.slots, "--memory-mib", 16 * c.slots)
    c.start(*c.args)
    need(until(c.ready, START_S), "the cluster did not start")
    for n in range(0, SLEEPERS, 25):  # gently, or the starts themselves would end the quota
        c.create(c.keys(0, 25, f"s{n}", "sleepers"), ["sleep", "600"], run="sleepers", **SHAPE)
        time.sleep(0.05)
    answers = []
    with full_host():
        if not CONTROL:
            c.create(c.keys(0, 4, "busy", "busy"), ["sh", "-c", "while :; do :; done"], run="busy", timeout_s=2, **SHAPE)
        for n in range(160):
            answers += c.send([f"k-{n}"], ["true"], **SHAPE).values()
            time.sleep(0.05)
        accepted = sum(map(is_id, answers))
        need(accepted and until(lambda: len(c.feed()[0]) == accepted, 90, 1), "the accepted sandboxes gave no results")
    waits = [(int(r["started_us"]) - int(r["accepted_us"])) / 1e6 for r in c.feed()[0]]
    verdict(max(waits) > 1, f"{sum(w > 1 for w in waits)} accepted sandboxes waited over 1 s to start, and the longest {max(waits):.1f} s; {len(answers) - accepted} of 160 creates were refused")
