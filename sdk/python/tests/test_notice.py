"""Going on from a machine that has had notice."""

import subprocess

import pytest

import swarmbox
from swarmbox import Job

from .cluster import REPOSITORY, eventually, up


def test_a_sandbox_and_its_fork_go_on_from_their_files(registry: str) -> None:
    with up("--workers=2", "--slots=8") as cluster, swarmbox.Client(cluster.urls) as client:
        image = f"{registry}/busybox:test"
        job = Job([], idle=True, image=image, env={"A": "b"}, files={"state": "0"}, disk_mib=64)
        parent = client.start(job, run="spot")
        [fork] = parent.fork()
        eventually(lambda: len(list(client.list("spot"))) == 2)
        workers = {status.id: status.worker for status in client.list("spot")}
        boxes = [box for box in (parent, fork) if workers[box.id] == workers[parent.id]]
        for box in boxes:
            box.write_file("state", box.id)
            box.exec(["true"])
        notice = [str(REPOSITORY / "bin/swarmbox"), "drain", "--dir", str(cluster.directory)]
        subprocess.run([*notice, "--within=2m", workers[parent.id]], check=True)

        for box in boxes:
            with pytest.raises(swarmbox.SandboxLost, match="processes were not kept"):
                box.result()
            with box.recover() as again:
                said = again.exec(["sh", "-c", "cat state; echo , $A"]).stdout
                assert said == f"{box.id}, b\n".encode()
                assert box.recover().id == again.id
        with pytest.raises(ValueError, match="needs the job"):
            client.attach(parent.id).recover()
