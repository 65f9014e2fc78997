"""A worker has 900 small results, each with 1,000 bytes of labels, after an outage. The collector comes back, and its link to the ledgers takes 60 KB/s.

Their commit is about 1 MB, so it needs 16 s. "A recorded result is stored exactly once, within 60 s" (docs/guarantees.md, 7). --control leaves the link wide.
"""
import sys
from pathlib import Path
from rig import *
from _relay import Relay

GROUP = 61999
rig = Rig(slots=1000)
rig.stored("warm", 1)
rig.stop("collector")
ids = rig.recorded("run", [{"command": ["true"], "labels": {"task": "x" * 996}}] * 900)

links = [Relay(port + 100, port, up=None if CONTROL else 60_000) for port in rig.ledger_ports[0]]
for link in links:
    link.carried, link.free_at, link.lock = links[0].carried, links[0].free_at, links[0].lock  # they are one link
rules = "".join(f"meta skgid {GROUP} tcp dport {port} redirect to :{port + 100}; " for port in rig.ledger_ports[0])
subprocess.run(["nft", "-f", "-"], input=f"table ip narrow {{ chain o {{ type nat hook output priority -100; {rules} }}; }}", text=True, check=True)
spawn([BIN, "collector", *rig.usual["collector-0-0"], "--ledgers", rig.ledgers], f"{rig.dir}/collector-0-0.log", group=GROUP)

stored = rig.await_stored(ids, 60)
verdict(stored < len(ids), f"within 60 s the link carried {links[0].carried['up'] / MIB:.1f} MiB, and {stored} of {len(ids)} results were stored")
