# Known issue (Verdicts): An agent whose logs are more than its trainer's disk or `TMPDIR` can hold spoils its trial, and so is not scored.
# Adapters download up to 64 GiB, and cannot tell such an agent from a trainer that is short of room.

"""The trainer's TMPDIR has 16 MiB, and the agent leaves 32 MiB in /logs. With --control it leaves 1 MiB."""

import asyncio
import contextlib
import os
import tempfile
from pathlib import Path

from rig import CONTROL, Cluster, sh, verdict
from rig.images import serve_image
from swarmbox import Job, SandboxLost
from swarmbox._trial import Trial


async def main():
    trial = Trial("logs", "")
    await trial.start(Job([], image=image, cpu_millis=1000, memory_mib=128, disk_mib=128), "/logs")
    await trial.exec(["sh", "-c", f"head -c {1 if CONTROL else 32}000000 /dev/urandom >/logs/noise"])
    with contextlib.suppress(SandboxLost):
        await trial.download_directory("/logs", target)
    await trial.stop()
    return trial.mark.error


image, target = serve_image(), Path(tempfile.mkdtemp())
os.environ["SWARMBOX_URL"] = Cluster(replicas=1).up().api.url
tempfile.tempdir = tempfile.mkdtemp()
sh(f"mount -t tmpfs -o size=16m none {tempfile.tempdir}")
spoiled = asyncio.run(main())
verdict(bool(spoiled), f"the trial was spoiled: {spoiled}" if spoiled else "the trial can be scored")
