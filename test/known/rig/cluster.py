"""A cluster in which each node is a process of bin/swarmbox."""

import dataclasses
import os
import shutil
import signal
import subprocess
import tempfile
import urllib.request
from pathlib import Path

from . import network
from .api import API
from .script import cleanups, need, sh, until

BINARY = os.path.abspath(os.environ.get("SWARMBOX_BIN", "bin/swarmbox"))
FIRST_PORT = {"ledger": 6000, "scheduler": 7000, "collector": 8000, "worker": 10000}
PORTS_FOR_A_NODE = 3  # a ledger has one for clients, one for its peers and one for metrics
FIRST_GROUP = 61000
NOBODY = 65534
START_LIMIT_S = 120
STOP_LIMIT_S = 20


@dataclasses.dataclass
class Node:
    """A test may change the flags, the launcher and the options before it starts the node."""

    name: str
    role: str
    cell: int | None
    host: str
    port: int
    flags: list
    launcher: list  # the command, up to the role
    options: dict  # of subprocess.Popen
    process: subprocess.Popen | None = None

    @property
    def address(self):
        return f"{self.host}:{self.port}"

    @property
    def metrics_address(self):
        return f"{self.host}:{self.port + 2}"


@dataclasses.dataclass
class Cluster:
    """Its nodes are ledger-N, collector-N, worker-N and scheduler-0. up() starts them."""

    cells: int = 1
    replicas: int = 3  # of each cell's ledger
    collectors: int = 1  # in each cell
    workers: int = 1  # in each cell
    slots: int = 16
    oversold: bool = True  # each worker declares a core for each slot, whatever the machine has
    runtime: str = "linux"
    worker_flags: tuple = ()
    tls: bool = False  # the machines `worker` and `bad` get certificates
    own_machine: tuple = ()  # each node of these roles has a network namespace
    in_memory: bool = False  # all files are in a tmpfs
    disk_mib: int = 0  # the workers share an ext4 of this size, in the file disk.img
    gomaxprocs: int = 0

    def __post_init__(self):
        self.nodes = []
        self.founded = False
        self._make_disks()
        cleanups.callback(self._stop_all)
        self.credentials = self.dir / "credentials"
        if self.tls:
            sh(f"{BINARY} credentials {self.credentials} --machine worker,bad >/dev/null")
        for cell in range(self.cells):
            for replica in range(self.replicas):
                ledger = self.add("ledger", "--replica", replica, cell=cell)
                ledger.flags += ["--dir", self.dir / ledger.name]
                ledger.flags += ["--metrics-listen", ledger.metrics_address]
            for _ in range(self.collectors):
                self.add("collector", "--store", self.dir / "store", cell=cell)
            for _ in range(self.workers):
                self.add_worker(cell=cell)
        self.scheduler = self.add("scheduler", cell=None)
        client_credentials = self.credentials / "client" if self.tls else None
        self.api = API(self.scheduler.address, client_credentials)

    def _make_disks(self):
        self.dir = Path(tempfile.mkdtemp(prefix="known-"))
        self.dir.chmod(0o755)
        if os.environ.get("KEEP"):
            print("the logs are in", self.dir)
        else:
            cleanups.callback(shutil.rmtree, self.dir, ignore_errors=True)
        self.worker_disk = self.dir
        if self.in_memory:
            _mount("-t tmpfs none", self.dir)
        if self.disk_mib:
            image = self.dir / "disk.img"
            sh(f"truncate -s {self.disk_mib}M {image}")
            sh(f"mkfs.ext4 -q -m 0 -E lazy_itable_init=1,lazy_journal_init=1 {image}")
            self.worker_disk = self.dir / "disk"
            _mount(f"-o loop,noinit_itable {image}", self.worker_disk)
        # Workers with real sandboxes share /dev/shm, to divide the host between them.
        if self.runtime == "simulated":
            sh("mount -t tmpfs none /dev/shm")

    def add(self, role, *flags, cell=0, name=None):
        """Defines a node, and does not start it. A worker's name begins with its machine's."""
        number = len(self.of(role))
        name = name or f"{role}-{number}"
        host, launcher = "127.0.0.1", [BINARY]
        flags = list(flags)
        if role in self.own_machine:
            host, enter = network.add_machine(self.dir / f"{name}.net")
            launcher = [*enter, BINARY]
        elif self.own_machine:
            host = network.router()
        if self.own_machine:
            flags.append("--insecure")
        if self.tls:
            owner = "workers/" + name.partition("-")[0] if role == "worker" else role
            flags += ["--credentials", self.credentials / owner]
        if cell is not None:
            flags += ["--cell", cell]
        port = FIRST_PORT[role] + PORTS_FOR_A_NODE * number
        # On loopback, only its group tells one node's packets from another's.
        options = {"group": FIRST_GROUP + len(self.nodes)}
        node = Node(name, role, cell, host, port, flags, launcher, options)
        self.nodes.append(node)
        return node

    def add_worker(self, cell=0, name=None):
        cpu = ("--cpu-millis", 1000 * self.slots) if self.oversold else ()
        worker = self.add("worker", *cpu, *self.worker_flags, cell=cell, name=name)
        worker.flags += ["--dir", self.worker_disk / worker.name]
        worker.flags += ["--slots", self.slots, "--runtime", self.runtime]
        return worker

    def take_root_from(self, worker):
        """It needs `tls`, since without credentials the other nodes refuse another user."""
        self.dir.chmod(0o777)
        sh(f"chown -R {NOBODY} {self.credentials}")
        worker.flags += ["--allow-no-limits", "--allow-untraced"]
        worker.launcher = [shutil.copy(BINARY, self.dir)]
        worker.options = {"user": NOBODY, "group": NOBODY, "extra_groups": [], "cwd": "/"}

    def of(self, role, cell=None):
        return [node for node in self.nodes if node.role == role and cell in (None, node.cell)]

    @property
    def worker(self):
        """The first worker."""
        return self.of("worker")[0]

    @property
    def ledger_list(self):
        cells = [self.of("ledger", cell) for cell in range(self.cells)]
        return "/".join(",".join(ledger.address for ledger in cell) for cell in cells)

    def start(self, *nodes):
        env = dict(os.environ)
        if self.gomaxprocs:
            env["GOMAXPROCS"] = str(self.gomaxprocs)
        for node in nodes:
            command = [*node.launcher, node.role, "--name", node.name, "--listen", node.address]
            command += ["--ledgers", self.ledger_list, *map(str, node.flags)]
            with open(self.dir / f"{node.name}.log", "a") as log:
                node.process = subprocess.Popen(
                    command, env=env, stdout=log, stderr=log, **node.options
                )

    def kill(self, *nodes):
        running = [node for node in nodes if node.process]
        for node in running:
            node.process.kill()
        for node in running:
            node.process.wait()
            node.process = None

    def up(self):
        """Starts every node that is not running, and waits until the cluster serves."""
        self.start(*[node for node in self.nodes if not node.process])
        if not self.founded:
            flags = f"--credentials {self.credentials}/ledger" if self.tls else ""
            sh(f"{BINARY} init --ledgers {self.ledger_list} {flags} >/dev/null")
            self.founded = True
        need(until(self._serves, START_LIMIT_S), "the cluster did not start")
        return self

    def _serves(self):
        fleet = self.api.fleet()
        with_room = [worker for worker in fleet["workers"] if int(worker["free"]["slots"])]
        return (
            len(with_room) == len(self.of("worker"))
            and all(map(self._cell_serves, fleet["cells"]))
            and all(map(self.is_ready, self.of("ledger")))
        )

    def _cell_serves(self, cell):
        return (
            cell["reachable"]
            and cell["fast_path"]
            and len(cell["collectors"]) == self.collectors
            and len(cell["witnesses"]) == min(3, cell["workers"])
        )

    def is_ready(self, ledger):
        try:
            urllib.request.urlopen(f"http://{ledger.metrics_address}/readyz", timeout=1).close()
        except OSError:
            return False
        return True

    def _stop_all(self):
        """Interrupts the workers first, so that they remove their cgroups."""
        network.heal()
        workers = [node.process for node in self.of("worker") if node.process]
        for worker in workers:
            worker.send_signal(signal.SIGINT)
        until(lambda: all(worker.poll() is not None for worker in workers), STOP_LIMIT_S)
        self.kill(*self.nodes)


def small_cluster(slots=8, **settings):
    """A cluster with a single ledger node. It and the test are confined to four cores."""
    cores = sorted(os.sched_getaffinity(0))
    first = os.getpid() % len(cores)
    os.sched_setaffinity(0, (cores * 2)[first : first + 4])
    return Cluster(replicas=1, slots=slots, **settings)


def _mount(source, folder):
    folder.mkdir(exist_ok=True)
    sh(f"mount {source} {folder}")
    cleanups.callback(sh, f"umount --lazy {folder}")
