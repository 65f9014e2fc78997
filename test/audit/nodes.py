"""Starts a local cluster, and kills, pauses and drains its nodes."""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
SWARMBOX = os.environ.get("SWARMBOX", str(HERE / "../../bin/swarmbox"))


def note(*what):
    print(f"{time.time():.2f}", *what, flush=True)


def up(dir, flags):
    flags = f"--workers 8 --schedulers 3 --cells 2 {flags}".split()
    process = subprocess.Popen([SWARMBOX, "up", "--dir", dir, *flags], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    assert process.stdout.readline().startswith("ready")
    nodes = json.loads((dir / "cluster.json").read_text())["nodes"]
    for n in nodes:
        n["argv"] = Path(f"/proc/{n['pid']}/cmdline").read_text().split("\0")[:-1]
        n["env"] = dict(x.split("=", 1) for x in Path(f"/proc/{n['pid']}/environ").read_text().split("\0")[:-1])
    return process, nodes, ",".join(n["url"].removeprefix("http://") for n in nodes if n["role"] == "scheduler")


def alive(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().split()[2] != "Z"
    except OSError:
        return False


def fault(dir, do, node, for_s):
    note(do, node["name"], for_s)
    if do == "drain":
        status = subprocess.run([SWARMBOX, "drain", "--dir", dir, node["name"]], capture_output=True).returncode
        give_up = time.monotonic() + 60
        while status == 0 and alive(node["pid"]) and time.monotonic() < give_up:
            time.sleep(0.2)
        note("drain of", node["name"], "refused" if status else "STUCK" if alive(node["pid"]) else "done")
    else:
        os.kill(node["pid"], signal.SIGSTOP if do == "pause" else signal.SIGKILL)
        time.sleep(for_s)
    if do == "pause":
        os.kill(node["pid"], signal.SIGCONT)
    elif not alive(node["pid"]):
        log = open(dir / "logs" / f"{node['name']}.log", "a")
        node["pid"] = subprocess.Popen(node["argv"], executable=node.get("program", SWARMBOX), env=node["env"], stdout=log, stderr=log, start_new_session=True).pid


def kill_all(process, nodes):
    for n in nodes:
        if alive(n["pid"]):
            os.kill(n["pid"], signal.SIGKILL)
    process.terminate()
    process.wait()
