"""No fault. A model's program fills its own disk, and then a tool writes a file.
Inspect shows the model only the errors that it has names for. Any other fails the sample, which is then not scored.
--control fills nothing."""
import asyncio
from rig import *
from swarmbox.inspect_provider import SwarmboxConfig, SwarmboxEnvironment

os.environ["SWARMBOX_URL"] = Cluster().url


async def main():
    environment = (await SwarmboxEnvironment.sample_init("task", SwarmboxConfig(memory_mib=128), {}))["default"]
    await environment.exec(sh("true" if CONTROL else "cat /dev/zero >big"), timeout=60)
    try:
        await environment.write_file("answer", "x" * 100_000)
    except Exception as error:
        verdict(type(error) is OSError, f"the write raised {error!r}")
    verdict(False, "the write succeeded")


asyncio.run(main())
