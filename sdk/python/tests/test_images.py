"""Jobs that name an image."""

import subprocess
from pathlib import Path

import pytest

import swarmbox
from swarmbox import Job
from swarmbox._proto import api_pb2 as pb
from swarmbox._request import RequestMaker

from .cluster import REPOSITORY, Cluster, up
from .registry import extend_debian


def test_jobs_wait_for_their_image_however_impatient_the_client(
    registry: str, capsys: pytest.CaptureFixture[str]
) -> None:
    debian, busybox = f"{registry}/debian:test", f"{registry}/busybox:test"
    with up("--workers=2") as cluster, swarmbox.Client(cluster.urls, patience_s=0) as client:
        with client.start(Job(["sleep", "60"], image=debian), progress=True) as sandbox:
            assert f"{debian}: " in capsys.readouterr().err
            sandbox.write_file("/tmp/mine", "text", user="agent")
            assert sandbox.exec(["stat", "-c", "%U", "/tmp/mine"]).stdout == b"agent\n"
            assert sandbox.exec(["whoami"], user="agent").stdout == b"agent\n"
            with pytest.raises(swarmbox.Forbidden):
                sandbox.read_file("/etc/shadow", user="agent")

        with client.run() as run:
            run.submit(Job(["id", "-u"], image=busybox, user=str(n), key=str(n)) for n in range(8))
            results = [r for r in run.results() if isinstance(r, swarmbox.Result)]
        assert {r.key: r.stdout for r in results} == {str(n): b"%d\n" % n for n in range(8)}
        assert {r.image_digest for r in results} == {client.pull(busybox)}


def test_a_missing_image_is_a_bad_request(client: swarmbox.Client, registry: str) -> None:
    with pytest.raises(swarmbox.BadRequest, match="does not exist"):
        client.start(Job([], image=f"{registry}/missing"))
    with pytest.raises(swarmbox.BadRequest, match="does not exist"):
        client.pull(f"{registry}/missing", ("user", "password"))


def test_a_priority_is_sent_but_is_no_part_of_a_jobs_fingerprint() -> None:
    maker = RequestMaker("run", named=True, priority=2)
    requests = [maker.make(Job([], key="key", priority=own)) for own in (0, 7)]
    assert requests[0].fingerprint == requests[1].fingerprint
    assert [pb.CreateRequest.FromString(b"".join(r.pieces())).priority for r in requests] == [2, 7]


def test_credentials_are_sent_but_not_shown_or_put_in_the_tag() -> None:
    jobs = [Job([], key="key", image="i", registry_auth=("u", word)) for word in ("old", "fresh")]
    old, fresh = map(RequestMaker("run", named=True).make, jobs)
    assert old.tag == fresh.tag
    assert b"fresh" in b"".join(fresh.pieces())
    assert "fresh" not in repr(jobs[1])


def test_a_pull_is_sent_with_later_jobs_but_is_not_put_in_the_tag(
    client: swarmbox.Client, registry: str
) -> None:
    job = Job([], key="key", image=f"{registry}/busybox:test")
    with client.run("pulled") as run:
        maker = run._twin._maker
        before = maker.make(job)
        digest = client.pull(job.image)
        after = maker.make(job)
    assert before.tag == after.tag
    assert pb.CreateRequest.FromString(b"".join(after.pieces())).after_pull.digest == digest


def test_dockers_login_serves_every_call(
    client: swarmbox.Client, private_image: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    job = Job(["true"], image=private_image)
    with client.start(job) as box, client.run() as run:
        run.submit([job])
        [outcome] = run.results()
        assert isinstance(outcome, swarmbox.Result) and outcome.ok and box.result().ok
    assert client.pull(private_image) == outcome.image_digest
    (tmp_path / "dockerfile").write_text("ARG BASE\nFROM $BASE\nRUN true")
    assert client.build(tmp_path, build_args={"BASE": private_image}).startswith("build:")

    monkeypatch.setenv("DOCKER_CONFIG", str(tmp_path / "nothing"))
    with pytest.raises(swarmbox.BadRequest):
        client.pull(private_image)


def test_dockers_login_serves_the_command_line(
    cluster: Cluster, private_image: str, tmp_path: Path
) -> None:
    (tmp_path / "Dockerfile").write_text(f"FROM {private_image}\nRUN true")
    for verb, *words in ["run", "--image", private_image, "--", "true"], ["build", str(tmp_path)]:
        binary = REPOSITORY / "bin/swarmbox"
        subprocess.run([binary, verb, "--url", cluster.urls[0], *words], check=True)


def test_a_login_changes_nothing_for_a_public_image(
    client: swarmbox.Client, registry: str, request: pytest.FixtureRequest
) -> None:
    public = extend_debian(registry, "public", {"public": b"1"})
    client.pull(public)
    private = request.getfixturevalue("private_image")
    client.pull(private)
    with client.start(Job(["true"], image=public)) as box:
        assert box.result().ok
    with pytest.raises(swarmbox.NotFound):
        client.remove_image(public, ("tester", "sesame"))
    for image in public, private:
        client.remove_image(image)
        assert image not in client.images()
        with pytest.raises(swarmbox.NotFound):
            client.remove_image(image)
