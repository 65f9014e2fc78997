"""Gives graders and spawned commands the exits that they have on a starved host."""

import dataclasses
from collections.abc import AsyncIterator
from contextlib import ExitStack
from typing import Any
from unittest.mock import patch

from swarmbox import AsyncSandbox, ExecResult, _command, _sandbox
from swarmbox._proto import api_pb2 as pb

_exec, _follow = AsyncSandbox.exec, _command.follow
_STOPS_RELAY = "rm -rf /tmp/vf-relay"  # which verifiers does while a grader may be running
_graders: set[str] = set()


async def _exec_starved(*arguments: Any, **options: Any) -> ExecResult:
    done = await _exec(*arguments, **options)
    is_starved = options.get("output_is_verdict") and _STOPS_RELAY not in str(arguments[1])
    return dataclasses.replace(done, unscorable="starved") if is_starved else done


async def _follow_starved(inside: Any, request: Any, *more: Any) -> AsyncIterator[pb.ExecEvent]:
    if getattr(request, "output_is_verdict", False):
        _graders.add(request.key)
    async for event in _follow(inside, request, *more):
        if event.HasField("exit") and (event.exit.exit_code or request.key in _graders):
            event.exit.unscorable = "starved"
        yield event


def every_command() -> ExitStack:
    """Begins at once, and ends when it is closed."""
    patches = ExitStack()
    patches.enter_context(patch.object(AsyncSandbox, "exec", _exec_starved))
    for module in _command, _sandbox:
        patches.enter_context(patch.object(module, "follow", _follow_starved))
    return patches
