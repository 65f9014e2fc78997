"""A worker has no root, and so no cgroups. The processes that start its sandboxes do not run for 21 s, as when they wait for a lock in a stalled kernel.
Promise: an accepted sandbox starts, or ends with a state that says why not. It must not read accepted after 20 s. --control stops nothing."""
from rig import *

class Rootless(Rig):
    def start(s, name, *args):
        if name != "worker-0": return super().start(name, *args)
        sh(f"chmod 777 {s.dir}")
        command = [shutil.copy(BIN, s.dir), *map(str, args), "--allow-no-limits", "--ledgers", "127.0.0.1:6000", "--name", name]
        s.p[name] = subprocess.Popen(command, user=65534, group=65534, extra_groups=[], cwd="/", env=ENV, stderr=open(f"{s.dir}/{name}.log", "w"))

with Rootless() as rig:
    holder, *spawners = descendants(rig.p["worker-0"].pid)
    for pid in [] if CONTROL else spawners: os.kill(pid, signal.SIGSTOP)
    code, body = rig.create(command=["true"])
    if code != 200: broken(f"the create got {code}")
    moved = until(lambda: rig.state(body["id"]) != "accepted", 21)
    for pid in spawners:
        with contextlib.suppress(ProcessLookupError): os.kill(pid, signal.SIGCONT)
verdict(not moved, "the sandbox " + ("went on" if moved else "still read accepted after 21 s"))
