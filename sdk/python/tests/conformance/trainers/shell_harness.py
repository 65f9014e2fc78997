"""A harness for verifiers that needs no model: it feeds its prompt to a shell."""

from typing import Any

import verifiers.v1 as vf
from verifiers.v1.runtimes import ProgramResult

__all__ = ["ShellHarness"]


class ShellHarness(vf.Harness[vf.HarnessConfig]):  # type: ignore[misc]
    async def launch(
        self, ctx: Any, trace: Any, runtime: Any, endpoint: str, secret: str, urls: Any, data: Any
    ) -> ProgramResult:
        shell = await runtime.exec(["bash"], {"ENDPOINT": endpoint})
        await shell.write(f"{data.prompt}\nexit\n".encode())
        stdout = b"".join([piece async for piece in shell.stdout])
        stderr = b"".join([piece async for piece in shell.stderr])
        return ProgramResult(await shell.wait(), stdout.decode(), stderr.decode())
