"""Keeps the logs of a Harbor trial that is spoiled, whose own downloads all raise."""

import asyncio
import contextlib
from pathlib import Path

from ._errors import SwarmboxError
from ._trial import Trial

_LOGS = "/logs"
_MAX_BYTES, _WITHIN_S = 256 << 20, 20.0


async def keep_if_spoiled(trial: Trial, trial_dir: Path, rewards: tuple[str, ...]) -> None:
    """Its rewards are left out, so that nothing scores them. A sandbox that is lost has no logs."""
    if not (trial.mark.error and trial.sandbox_id):
        return
    kept = trial_dir / "spoiled" / trial.sandbox_id
    with contextlib.suppress(SwarmboxError, OSError, TimeoutError):
        kept.mkdir(parents=True, exist_ok=True)
        (kept / "why.txt").write_text(f"{trial.mark.error}\n")
        try:
            async with asyncio.timeout(_WITHIN_S):
                await trial.sandbox.download(
                    f"{_LOGS}/", kept / "logs", user="root", max_bytes=_MAX_BYTES
                )
        finally:
            for name in rewards:
                (kept / "logs/verifier" / name).unlink(missing_ok=True)
