"""What the sandboxes of the rollouts workload run. Its argument is serve, read or grade."""

import hashlib
import json
import os
import socket
import sys
import time
import zlib
from typing import Any

STATE = "/rollout"
PORT = 7000
MIB = 1 << 20


def log(line: str) -> None:
    with open(f"{STATE}/log", "a") as file:
        file.write(line + "\n")


def write(name: str, size: int) -> None:
    """Writes random bytes, and then a checksum of them and the file's name. Nothing is synced."""
    path = f"{STATE}/files/{name}"
    os.makedirs(os.path.dirname(path), exist_ok=True)
    body = os.urandom(size - 4)
    with open(path, "wb") as file:
        file.write(body + checksum(path, body))


def checksum(path: str, body: bytes) -> bytes:
    return zlib.crc32(body, zlib.crc32(path.encode())).to_bytes(4, "big")


class Agent:
    """A sandbox's main process. It holds the memory, and each command calls one method."""

    def __init__(self) -> None:
        self.blocks: list[bytearray] = []
        self.steps = 0
        self.watch(1)

    def watch(self, tick_s: float) -> None:
        """Begins to look for the longest gap in its own clock."""
        self.tick_s, self.ticked = tick_s, time.time()
        self.gap = (self.ticked, self.ticked)

    def tick(self) -> None:
        now = time.time()
        if now - self.ticked > self.gap[1] - self.gap[0]:
            self.gap = (self.ticked, now)
        self.ticked = now

    def hold(self, mib: int) -> None:
        block = os.urandom(MIB)
        del self.blocks[mib:]
        self.blocks += [bytearray(block) for _ in range(mib - len(self.blocks))]

    def set_up(self, group: int, files: int, size: int) -> None:
        for n in range(files):
            write(f"{n // 100}/{n}", size)
        log(f"set-up {group}")

    def step(
        self, name: str, touch_mib: int, size: int, cpu_s: float, fate: str, output_bytes: int
    ) -> bytes:
        until = time.process_time() + cpu_s
        self.steps += 1
        write(f"steps/{name}", size)
        log(f"step {name}")
        with open(f"{STATE}/fate", "w") as file:
            file.write(fate)
        one_for_each_page = os.urandom(MIB // 4096)
        for block in self.blocks[:touch_mib]:
            block[::4096] = one_for_each_page
        while time.process_time() < until:
            zlib.crc32(self.blocks[0])
        return b"x" * output_bytes

    def answer(self, connection: socket.socket) -> None:
        method, *arguments = json.loads(connection.makefile().readline())
        began = time.time()
        output = getattr(self, method)(*arguments) or b""
        reply: dict[str, Any] = {
            "began": began,
            "ended": time.time(),
            "steps": self.steps,
            "gap": self.gap,
        }
        connection.sendall(json.dumps(reply).encode() + b"\n" + output)


def serve() -> None:
    agent = Agent()
    with socket.create_server(("127.0.0.1", PORT)) as server:
        while True:
            server.settimeout(agent.tick_s)
            try:
                with server.accept()[0] as connection:
                    agent.answer(connection)
            except TimeoutError:
                pass
            agent.tick()


def read() -> None:
    """Prints a hash of the files that its input names, and the size of what Python has loaded."""
    total = 0
    for path in sys.stdin.read().split():
        with open("/" + path, "rb") as file:
            total ^= int.from_bytes(hashlib.sha256(file.read()).digest()[:8], "big")
    with open("/proc/self/maps") as maps:
        loaded = {line.split()[-1] for line in maps}
    loaded |= {getattr(module, "__cached__", None) or "" for module in sys.modules.values()}
    print(total, sum(os.path.getsize(path) for path in loaded if os.path.isfile(path)))


def grade() -> None:
    sound = 0
    for folder, _, names in os.walk(f"{STATE}/files"):
        for name in names:
            with open(f"{folder}/{name}", "rb") as file:
                content = file.read()
            sound += len(content) * (checksum(file.name, content[:-4]) == content[-4:])
    with open(f"{STATE}/log") as lines, open(f"{STATE}/fate") as word:
        print(f"{lines.read()}{sound} sound bytes", flush=True)
        fate = word.read()
    hoard = []
    while fate == "overrun":
        hoard.append(b"x" * 16 * MIB)
    while fate == "timeout":
        time.sleep(1)
    sys.exit(fate != "pass")


{"serve": serve, "read": read, "grade": grade}[sys.argv[1]]()
