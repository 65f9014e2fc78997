"""Short Python programs from one trainer, warm and cold: `python -m benchmarks.preload`.

The CPU is all that this process's cores did meanwhile: trainer, cluster, programs and kernel.
The host's /usr needs numpy and sympy.
"""

import argparse
import contextlib
import os
import random
import statistics
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import swarmbox
from tests.cluster import up

CALLERS = 8
MIX = {"sys": 6, "numpy": 3, "sympy": 1}


class Program(NamedTuple):
    module: str
    text: str
    answer: bytes


def programs(count: int, mix: dict[str, int]) -> list[Program]:
    made = []
    for module in random.choices(list(mix), list(mix.values()), k=count):
        n = random.randrange(2, 1000)
        text, answer = {
            "sys": (f"print(sum(range({n})))", n * (n - 1) // 2),
            "numpy": (f"import numpy as n\nprint(round(8 / n.linalg.inv(n.eye(8)*{n}).sum()))", n),
            "sympy": (
                f"import sympy as s\ny = s.Symbol('y')\nprint(s.expand((y + {n})**5).coeff(y, 4))",
                5 * n,
            ),
        }[module]
        made.append(Program(module, text, b"%d\n" % answer))
    return made


def busy_s() -> float:
    ours = {f"cpu{number}" for number in os.sched_getaffinity(0)}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    ticks = sum(int(row[field]) for row in rows if row[0] in ours for field in (1, 2, 3, 6, 7))
    return ticks / os.sysconf("SC_CLK_TCK")


@contextlib.contextmanager
def timed(name: str, count: int) -> Iterator[None]:
    began, cpu = time.perf_counter(), busy_s()
    yield
    took, each_ms = time.perf_counter() - began, (busy_s() - cpu) / count * 1e3
    print(f"{name}: {count} in {took:.1f} s, {count / took:.0f}/s, {each_ms:.1f} ms of CPU each")


def job(program: Program, warm: bool, key: str | None = None) -> swarmbox.Job:
    files, preload = {"main.py": program.text}, [program.module] if warm else []
    return swarmbox.Job(["python3", "main.py"], key=key, files=files, preload=preload)


def backlog(client: swarmbox.Client, name: str, todo: list[Program], warm: bool) -> None:
    cold = 0
    with client.run() as run, timed(name, len(todo)):
        run.submit(job(program, warm, str(i)) for i, program in enumerate(todo))
        for result in run.results():
            assert isinstance(result, swarmbox.Result), result
            assert result.stdout == todo[int(result.key)].answer, result
            cold += bool(result.cold_reason)
    if cold:
        print(f"  {cold} ran cold")


def callers(client: swarmbox.Client, name: str, todo: list[Program], warm: bool) -> None:
    def call(program: Program) -> float:
        began = time.perf_counter()
        assert client.start(job(program, warm)).result().stdout == program.answer
        return (time.perf_counter() - began) * 1e3

    with ThreadPoolExecutor(CALLERS) as pool:
        ms = statistics.quantiles(pool.map(call, todo), n=100)
    print(f"{name}, {CALLERS} callers: median {ms[49]:.0f} ms, p99 {ms[98]:.0f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--programs", type=int, default=20_000)
    parser.add_argument("--only", choices=["warm", "cold"])
    args = parser.parse_args()
    slots = f"--slots={len(os.sched_getaffinity(0))}"
    with up("--workers=4", slots) as cluster, swarmbox.Client(cluster.urls) as client:
        for start in [args.only] if args.only else ["warm", "cold"]:
            warm = start == "warm"
            backlog(client, f"{start} mix", programs(args.programs, MIX), warm)
            for module in MIX:
                todo = programs(args.programs // (2 if warm else 80), {module: 1})
                backlog(client, f"{start} {module}", todo, warm)
                callers(client, f"{start} {module}", todo[: 800 if warm else 40], warm)


if __name__ == "__main__":
    main()
