"""Starts a cluster with each node in a network namespace of its own, and does faults to its nodes."""

import asyncio
import os
import shutil
import signal
import subprocess
import time

from nodes import HERE, SWARMBOX

DROPS = {"cut": ("drop", "drop"), "mute": ("", "drop"), "deaf": ("drop", ""), "loss": ("numgen random mod 100 < 10 drop",) * 2}


def sh(command):
    subprocess.run(command, shell=True, check=True)


class Rig:
    def __init__(self, dir, write, cells, ledgers, workers, slots, ledger_flags):
        assert subprocess.check_output(["ip", "-o", "link", "show", "up"]) == b"", "this needs a new network namespace"
        sh(f"ip link set lo up; ip link add hub type bridge; ip addr add 10.9.0.1/24 dev hub; ip link set hub up; cc -O -static -o {dir}/telltale {HERE}/telltale.c")
        self.dir, self.write, self.nodes, self.helpers = dir, write, {}, []
        self.ledgers = "/".join(",".join(f"10.9.0.{2 + c * ledgers + r}:6000" for r in range(ledgers)) for c in range(cells))
        for i in range(cells * ledgers):
            self.add("ledger", i, i // ledgers, f"--dir {dir}/ledger-{i} --replica {i % ledgers} {ledger_flags}")
        for i in range(2 * cells):
            self.add("collector", i, i % cells, f"--store {dir}/store")
        for i in range(workers):
            root = dir / f"root-{i}"
            sh(f"mkdir {root} && cd {root} && mkdir proc dev tmp work && cp ../telltale . && mkfifo -m 666 fifo")
            self.helpers.append(subprocess.Popen(["cat"], stdin=os.open(root / "fifo", os.O_RDWR), stdout=open(dir / f"worker-{i}.truth", "w")))
            self.add("worker", i, i % cells, f"--dir {dir}/worker-{i} --slots {slots} --host host-{i} --root audit={root}")
        for i in range(3):
            self.add("scheduler", i, None, "")
        self.urls = [f"http://{n['address']}" for n in self.role("scheduler")]

    def role(self, role):
        return [n for n in self.nodes.values() if n["role"] == role]

    def add(self, role, i, cell, flags):
        name, ip = f"{role}-{i}", f"10.9.0.{2 + len(self.nodes)}"
        holder = subprocess.Popen(["unshare", "-n", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        holder.stdout.readline()
        self.helpers.append(holder)
        enter = f"nsenter -n -t {holder.pid}"
        sh(f"ip link add {name} master hub up type veth peer name eth0 netns {holder.pid}")
        sh(f"{enter} sh -c 'ip link set lo up; ip addr add {ip}/24 dev eth0; ip link set eth0 up'")
        flags += f" --name {name} --listen {ip}:6000 --ledgers {self.ledgers} --insecure" + ("" if cell is None else f" --cell {cell}")
        self.nodes[name] = dict(name=name, role=role, cell=cell, address=f"{ip}:6000", enter=enter, argv=f"{enter} {SWARMBOX} {role} {flags}".split())
        self.start(self.nodes[name])

    def start(self, node):
        log = open(self.dir / f"{node['name']}.log", "a")
        node["process"] = subprocess.Popen(node["argv"], stdout=log, stderr=log, env=dict(os.environ, GOMAXPROCS="2"))

    async def fault(self, do, node, for_s):
        """do is kill, wipe, old, pause or one of DROPS. An old disk is the copy that the last kill took."""
        began, disk, process = time.time(), self.dir / node["name"], node["process"]
        if process.poll() is not None:
            self.write(dict(op="died", node=node["name"]))
        if do in DROPS:
            chains = "".join(f"chain {hook} {{ type filter hook {hook} priority 0; {rule}; }}; " for hook, rule in zip(("input", "output"), DROPS[do]))
            await asyncio.to_thread(sh, f"{node['enter']} nft 'table ip fault {{ {chains} }}'")
        else:
            process.send_signal(signal.SIGSTOP if do == "pause" else signal.SIGKILL)
        in_force = time.time()
        if do in ("kill", "wipe", "old"):
            await asyncio.to_thread(process.wait)
            copy = disk.with_suffix(".old")
            if do == "kill" and disk.exists():
                await asyncio.to_thread(sh, f"rm -rf {copy}; cp -a {disk} {copy}")
            elif do != "kill":
                await asyncio.to_thread(shutil.rmtree, disk)
                if do == "old" and copy.exists():
                    await asyncio.to_thread(sh, f"cp -a {copy} {disk}")
        await asyncio.sleep(in_force + for_s - time.time())
        undoing = time.time()
        if do in DROPS:
            await asyncio.to_thread(sh, f"{node['enter']} nft delete table ip fault")
        elif do == "pause":
            process.send_signal(signal.SIGCONT)
        else:
            self.start(node)
        self.write(dict(op="fault", do=do, node=node["name"], cell=node["cell"], sent=began, in_force=in_force, undoing=undoing))

    def stop(self):
        for node in self.nodes.values():
            if node["process"].poll() is not None:
                self.write(dict(op="died", node=node["name"]))
        for nodes in (self.role("worker"), self.nodes.values()):
            for node in nodes:
                node["process"].send_signal(signal.SIGCONT)
                node["process"].terminate()
            time.sleep(2)
        for process in [n["process"] for n in self.nodes.values()] + self.helpers:
            process.kill()
