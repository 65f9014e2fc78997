"""E2B's list leaves out a sandbox that has run for over 5 s, and does not say that it is behind.

The only worker is cut from the ledger just before the create, while the scheduler still reaches both.
--control cuts nothing."""
from rig import *

with Rig(workers=1) as rig:
    pid = rig.processes["good-0"].pid
    ports = [line.split()[2].split(":")[1] for line in subprocess.getoutput("ss -Htnp state established '( dport < 7000 )'").splitlines() if f"pid={pid}," in line]
    if not CONTROL:
        cut(f"tcp dport {{ 6000, 6002, 6004 }} tcp flags syn drop; tcp sport {{ {','.join(ports)} }}")
    box = rig.create(run="e2b", command=["sleep", "600"])
    time.sleep(5.5)
    code, listed = rig.call("GET", "/v2/sandboxes")
    if code not in (200, 503): cannot(f"the list got {code} {listed}")
verdict(code == 200 and not listed, f"5.5 s after a sandbox began, E2B's list gave {code} {listed}")
