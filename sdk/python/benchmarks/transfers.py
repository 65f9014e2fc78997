"""How fast files move to and from a sandbox: `python -m benchmarks.transfers`, as root."""

import os
import statistics
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import swarmbox
from swarmbox import Job
from tests.cluster import up
from tests.registry import serve


def measure(what: str, size: int, move: Callable[[], object]) -> None:
    times = []
    for _ in range(3):
        began = time.perf_counter()
        move()
        times.append(time.perf_counter() - began)
    median, rates = statistics.median(times), ", ".join(f"{size / t / 1e6:.0f}" for t in times)
    print(f"  {what}: median {median:.4f} s; MB/s: {rates}")


def move_each_way(box: swarmbox.Sandbox, local: Path, size: int) -> None:
    print(f"{size} bytes")
    file, content = local / "tree" / "file", os.urandom(size)
    file.write_bytes(content)
    measure("write_file", size, lambda: box.write_file("/file", content))
    if size <= 100 << 20:
        measure("read_file", size, lambda: box.read_file("/file"))
    measure("upload a file", size, lambda: box.upload(file, "/file"))
    measure("download a file", size, lambda: box.download("/file", local / "copy"))
    assert (local / "copy").read_bytes() == content
    measure("upload a directory", size, lambda: box.upload(file.parent, "/tree"))
    measure("download a directory", size, lambda: box.download("/tree", local / "copies"))


def main() -> None:
    with (
        serve() as registry,
        up("--workers=1") as cluster,
        swarmbox.Client(cluster.urls) as client,
        tempfile.TemporaryDirectory() as local,
        client.start(Job([], idle=True, image=f"{registry}/debian:test", memory_mib=2048)) as box,
    ):
        Path(local, "tree").mkdir()
        for size in 1000, 3_000_000, 100_000_000, 500_000_000:
            move_each_way(box, Path(local), size)


if __name__ == "__main__":
    main()
