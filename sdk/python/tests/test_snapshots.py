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


def test_a_fork_can_end_its_parent(client: swarmbox.Client, registry: str) -> None:
    with client.start(Job([], idle=True, image=f"{registry}/busybox:test", disk_mib=64)) as parent:
        parent.write_file("/state", "set up")
        with parent.fork(end=True)[0] as fork:
            assert parent.result().reason == "killed"
            grader = Job(["cat", "/state"], image=fork.snapshot(end=True), disk_mib=64)
            assert fork.result().reason == "killed"
    assert client.start(grader).result().stdout == b"set up"


def test_a_result_names_its_snapshot(client: swarmbox.Client, registry: str) -> None:
    image = f"{registry}/busybox:test"
    job = Job(["sh", "-c", "echo work >/done"], image=image, snapshot_at_exit=True, disk_mib=64)
    snapshot = client.start(job).result().snapshot
    grader = Job(["cat", "/done"], image=snapshot, disk_mib=64)
    assert client.start(grader).result().stdout == b"work\n"


def test_a_snapshot_needs_an_image(client: swarmbox.Client) -> None:
    with client.start() as plain, pytest.raises(swarmbox.BadRequest, match="image"):
        plain.snapshot()


def test_a_deleted_snapshot_is_gone_and_its_forks_go_on(
    client: swarmbox.Client, registry: str
) -> None:
    job = Job([], idle=True, image=f"{registry}/busybox:test", disk_mib=64)
    with client.start(job) as parent:
        parent.write_file("/state", "kept")
        kept, deleted = parent.snapshot(), parent.snapshot(key="group")
        with parent.fork(key="group")[0] as fork:
            client.remove_image(deleted)
            client.remove_image(deleted)
            with fork.fork()[0] as later:
                assert later.read_file("/state") == b"kept"
        assert client.snapshot_state(kept, wait_s=60) == SnapshotState.STORED
        assert client.snapshots(parent.id) == [kept]
        assert {kept, deleted} & set(client.snapshots()) == {kept}
        with pytest.raises(swarmbox.Expired, match="deleted"):
            client.snapshot_state(deleted)
        with pytest.raises(swarmbox.Expired, match="deleted"):
            parent.snapshot(key="group")
