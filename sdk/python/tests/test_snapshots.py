"""Snapshots and forks."""

import pytest

import swarmbox
from swarmbox import Job, SnapshotState


def test_forks_have_their_parents_files_and_settings(
    client: swarmbox.Client, registry: str
) -> None:
    image = f"{registry}/busybox:test"
    job = Job([], idle=True, image=image, env={"A": "b"}, user="7", cpu_millis=100, disk_mib=64)
    with client.start(job, run="forks") as parent:
        parent.write_file("/tmp/state", "set up")
        forks = parent.fork(3, key="group")
        parent.write_file("/tmp/state", "changed")
        assert [fork.id for fork in client.attach(parent.id).fork(3, key="group")] == [
            fork.id for fork in forks
        ]
        for fork in forks:
            with fork:
                script = "cat /tmp/state; echo , $A $(id -u); echo spoiled >/tmp/state"
                assert fork.exec(["sh", "-c", script]).stdout == b"set up, b 7\n"
        with parent.fork()[0] as later:
            assert later.read_file("/tmp/state") == b"changed"
        snapshot = parent.snapshot(key="group")
    assert client.snapshot_state(snapshot, wait_s=60) == SnapshotState.STORED


def test_a_result_names_its_snapshot(client: swarmbox.Client, registry: str) -> None:
    image = f"{registry}/busybox:test"
    job = Job(["sh", "-c", "echo work >/done"], image=image, snapshot_at_exit=True, disk_mib=64)
    snapshot = client.start(job).result().snapshot
    grader = Job(["cat", "/done"], image=snapshot, disk_mib=64)
    assert client.start(grader).result().stdout == b"work\n"


def test_a_snapshot_needs_an_image(client: swarmbox.Client) -> None:
    with client.start() as plain, pytest.raises(swarmbox.BadRequest, match="image"):
        plain.snapshot()
