"""More is asked of a cluster than it has room for at once."""

import asyncio

import pytest

import swarmbox
from swarmbox import Job, Reason, Result

from .cluster import up


@pytest.mark.anyio
async def test_starts_wait_their_turn_only_while_others_are_ending() -> None:
    with up("--workers=1", "--schedulers=1", "--slots=1") as cluster:
        async with swarmbox.AsyncClient(cluster.urls, patience_s=2) as client:

            async def rollout() -> None:
                async with await client.start():
                    await asyncio.sleep(0.5)

            await asyncio.gather(*(rollout() for _ in range(8)))
            async with await client.start():
                with pytest.raises(swarmbox.Refused):
                    await client.start()


def test_an_evicted_job_is_run_again_and_gets_its_verdict() -> None:
    def taking(mib: int) -> Job:
        program = f"import time; x = b'x' * ({mib} << 20); time.sleep(1)"
        return Job(["python3", "-c", program], key=str(mib), memory_request_mib=64)

    # Its worker has 512 MiB.
    with up("--workers=1", "--slots=1") as cluster, swarmbox.Client(cluster.urls) as client:
        spin = Job(["sh", "-c", "while :; do :; done"], key="spin", cpu_time_s=0.1)
        with client.run() as run:
            run.submit([taking(450), taking(600), spin])
            reasons = {o.key: o.reason if isinstance(o, Result) else o for o in run.results()}
            assert reasons == {"450": "completed", "600": "out_of_memory", "spin": "cpu_limit"}
            assert run.reruns >= 1
        with client.start(Job([], idle=True, memory_request_mib=64)) as box:
            assert box.exec(spin.command, cpu_time_s=0.1).reason is Reason.CPU_LIMIT
            with pytest.raises(swarmbox.SandboxLost, match="evicted"):
                box.exec(taking(450).command)
