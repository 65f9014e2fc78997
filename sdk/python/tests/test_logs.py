"""Looking into a sandbox while it runs."""

import pytest

import swarmbox
from swarmbox import Job, Output


def test_logs_are_followed_into_the_result(client: swarmbox.Client) -> None:
    script = "echo one; until [ -e go ]; do sleep 0.02; done; seq 100000; echo two >&2; sleep 600"
    with client.start(Job(["sh", "-c", script])) as box:
        following = box.logs(follow=True)
        pieces = [next(following)]
        assert pieces == list(box.logs()) == [Output(b"one\n", b"")]
        box.write_file("go", b"")
        while not pieces[-1].stderr:
            pieces.append(next(following))
        box.kill()
        pieces += following
        result = box.result()
        assert b"".join(piece.stdout for piece in pieces) == result.stdout
        assert list(box.logs()) == [Output(result.stdout, b"two\n")]


def test_stats_count_what_commands_use(client: swarmbox.Client, registry: str) -> None:
    with client.start(Job([], idle=True, image=f"{registry}/debian:test", disk_mib=256)) as box:
        before = box.stats()
        assert box.exec(["sh", "-c", "head -c 64M /dev/urandom >/data"]).ok
        after = box.stats(window_s=0.05)
        assert (after.disk_mib, round(after.disk_used_mib - before.disk_used_mib)) == (256, 64)
        assert after.cpu_s > before.cpu_s and after.cpu_used_millis < 100
        assert after.memory_used_mib < 32 < after.peak_memory_mib
        with pytest.raises(swarmbox.BadRequest, match="window_s"):
            box.stats(window_s=11)
