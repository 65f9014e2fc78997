"""Whatever a framework cancels or swallows, it cannot grade a trial that the platform spoiled."""

import asyncio
import contextlib
import os
import shutil
import signal
import subprocess
import time
import urllib.request
from collections.abc import AsyncIterator, Iterator
from pathlib import Path
from typing import IO

import pytest

from swarmbox import BadRequest, Conflict, Group, Job, NotFound, Reason, SandboxLost, spoiled_trials
from swarmbox._adapters import in_best_shell
from swarmbox._directories import unpack
from swarmbox._port_route import PortRoute
from swarmbox._proto import api_pb2 as pb
from swarmbox._trial import Trial
from swarmbox._trial_job import for_group

from .cluster import Cluster, eventually, up
from .registry import extend_debian
from .test_frozen import descendants, signal_all


@pytest.fixture
def own(monkeypatch: pytest.MonkeyPatch) -> Iterator[Cluster]:
    with up("--workers=1", "--schedulers=1") as started:
        monkeypatch.setenv("SWARMBOX_URL", ",".join(started.urls))
        yield started


@pytest.fixture
def shared(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("SWARMBOX_URL", ",".join(cluster.urls))


@contextlib.asynccontextmanager
async def started(
    image: str = "", workdir: str = "", default_workdir: str = ""
) -> AsyncIterator[Trial]:
    trial = Trial("trials", "it names no memory")
    try:
        job = Job([], image=image, memory_mib=256, disk_mib=512 * bool(image))
        await trial.start(job, workdir, default_workdir)
        yield trial
    finally:
        await trial.stop()


def freeze_while_it_sleeps(cluster: Cluster) -> None:
    worker = cluster.nodes("worker")[0]["pid"]
    eventually(lambda: "sleep 600" in descendants(worker).values())
    signal_all(worker, signal.SIGSTOP)
    time.sleep(3)
    signal_all(worker, signal.SIGCONT)


@pytest.mark.anyio
@pytest.mark.parametrize("script", ["exec sleep 600", "sleep 600 >/dev/null 2>&1 &"])
async def test_a_freeze_that_no_command_reports_spoils_it(own: Cluster, script: str) -> None:
    async with started() as trial:
        command = asyncio.create_task(trial.exec(["sh", "-c", script]))
        if script.endswith("&"):
            await command
        await asyncio.to_thread(freeze_while_it_sleeps, own)
        command.cancel()
        with pytest.raises(SandboxLost, match="froze"):
            async with trial.calling() as sandbox:
                await sandbox.read_file("answer")


@pytest.mark.anyio
async def test_a_timer_that_fires_while_no_scheduler_answers_spoils_it(own: Cluster) -> None:
    async with started() as trial:
        own.signal("scheduler", 0, signal.SIGSTOP)
        try:
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(trial.exec(["true"]), 6)
        finally:
            own.signal("scheduler", 0, signal.SIGCONT)
        with pytest.raises(SandboxLost, match="waited for the platform"):
            await trial.exec(["true"])


@pytest.mark.anyio
@pytest.mark.usefixtures("shared")
async def test_an_agent_that_is_only_slow_is_graded() -> None:
    async with started() as trial:
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(trial.exec(["sleep", "600"]), 1.5)
        assert (await trial.exec(["true"])).ok


@pytest.mark.anyio
@pytest.mark.usefixtures("shared")
async def test_only_a_file_that_is_missing_may_fail_to_come_out(
    registry: str, tmp_path: Path
) -> None:
    sent, back = tmp_path / "large", tmp_path / "back/large"
    sent.write_bytes(bytes(101 << 20) + b"end")
    sent.chmod(0o600)
    async with started(f"{registry}/debian:agent", "/new/app") as trial:
        await trial.files.upload_file(sent, "/new")
        assert (await trial.exec(["stat", "-c%a %U", "/new/large", "/new/app"])).stdout == (
            b"600 root\n755 agent\n"
        )
        await trial.files.download_file("/new/large", back)
        assert back.read_bytes() == sent.read_bytes()
        with pytest.raises(NotFound):
            await trial.files.download_file("/none", back)
        with pytest.raises(OSError, match="No such file"):
            await trial.files.download_directory("/none", tmp_path)
        assert (await trial.exec(["mkdir", "-p", "/new/app" + f"/{'d' * 200}" * 30])).ok
        await trial.files.download_directory("/new/app", tmp_path / "too deep")
        for call in (
            trial.files.download_directory("/new/app", back / "in a file"),
            trial.exec(["true"]),
        ):
            with pytest.raises(SandboxLost, match="could not be copied"):
                await call


@pytest.mark.anyio
@pytest.mark.usefixtures("shared")
@pytest.mark.parametrize(
    "damage", ["true", "rm /usr/bin/{tar,sh,cat}", "cp /usr/bin/{false,tar}", "chmod 0 /bin/tar"]
)
async def test_files_go_in_and_out_whatever_the_agent_does_to_tar(
    registry: str, tmp_path: Path, caplog: pytest.LogCaptureFixture, damage: str
) -> None:
    sent, back = tmp_path / "sent", tmp_path / "back"
    (sent / "a/empty").mkdir(parents=True)
    (sent / "a/.odd *\n").write_bytes(bytes(range(256)))
    (sent / "run").touch(0o755)
    (sent / "inside").symlink_to("a/.odd *\n")
    (sent / "outside").symlink_to("/etc/passwd")
    async with started(f"{registry}/debian:test") as trial:
        assert (await trial.exec(["bash", "-c", damage])).ok
        await trial.files.upload_directory(sent, "/tests")
        await trial.files.upload_file(sent / "run", "/tests/a")
        await trial.files.download_directory("/tests", back)
        assert (await trial.exec(["test", "/tests/outside", "-ef", "/etc/passwd"])).ok
    assert (back / "inside").is_symlink() and (back / "inside").read_bytes() == bytes(range(256))
    assert (back / "a/empty").is_dir() and (back / "a/run").stat().st_mode & 0o100
    assert not (back / "outside").is_symlink()
    assert "left out 1 entries, such as 'outside'" in caplog.text


@pytest.mark.anyio
@pytest.mark.usefixtures("shared")
@pytest.mark.parametrize("image", ["debian", "busybox"])
async def test_an_uploaded_file_goes_through_a_link(
    registry: str, tmp_path: Path, image: str
) -> None:
    (tmp_path / "new").write_text("new")
    async with started(f"{registry}/{image}:test") as trial:
        links = "cd /tmp; echo old >real; ln -s real one; ln -s tmp/one /two; ln -s tmp/none /loose"
        assert (await trial.exec(["sh", "-c", links])).ok
        for link in "/two", "/loose":
            await trial.files.upload_file(tmp_path / "new", link)
        show = "readlink /two; cat /tmp/real /tmp/none"
        assert (await trial.exec(["sh", "-c", show])).stdout == b"tmp/one\nnewnew"


@pytest.mark.anyio
@pytest.mark.usefixtures("shared")
@pytest.mark.parametrize(("images", "expected"), [("", "/app"), ("/usr", "/usr")])
async def test_a_default_workdir_is_for_an_image_that_names_none(
    registry: str, images: str, expected: str
) -> None:
    image = extend_debian(registry, f"in-{expected[1:]}", {}, WorkingDir=images)
    async with started(image, default_workdir="/app") as trial:
        assert trial.workdir == expected
        assert (await trial.exec(["touch", "answer"], cwd=expected)).ok


@pytest.mark.anyio
@pytest.mark.usefixtures("shared")
async def test_sparse_files_neither_fill_the_trainers_disk_nor_spoil_it(
    registry: str, tmp_path: Path
) -> None:
    async with started(f"{registry}/debian:test", "/logs") as trial:
        for size in "64M", "100G":
            make = f"source /dev/null && truncate -s {size} /logs/holes && echo 0 >/logs/reward"
            assert (await trial.exec(in_best_shell(make))).ok
            await trial.files.download_directory("/logs", tmp_path / size)
            assert (tmp_path / size / "reward").read_text() == "0\n"
    holes = (tmp_path / "64M/holes").stat()
    assert holes.st_size == 64 << 20 and holes.st_blocks < 8192


@pytest.mark.usefixtures("shared")
def test_each_call_may_have_an_event_loop_of_its_own() -> None:
    trial = Trial("trials", "it names no memory")
    asyncio.run(trial.start(Job([], memory_mib=256), None))
    assert asyncio.run(trial.exec(["echo", "hi"])).stdout == b"hi\n"
    asyncio.run(trial.stop())


@pytest.mark.anyio
@pytest.mark.usefixtures("shared")
async def test_no_program_spoils_its_trial_by_changing_a_files_kind(
    registry: str, tmp_path: Path
) -> None:
    async with started(f"{registry}/debian:test") as trial:

        async def make(script: str) -> None:
            fresh = "rm -rf /logs; mkdir /logs; cd /logs; "
            assert (await trial.exec(["sh", "-ec", fresh + script])).ok

        logs, one = tmp_path / "logs", tmp_path / "one"
        await make("touch a file; mkdir -p b c/d; ln -s b e; ln -s loop loop")
        await trial.files.download_directory("/logs", logs)
        await trial.files.download_file("/logs/a", one)
        await make("mkdir a e; echo 1 | tee a/new b c e/new")
        await trial.files.download_directory("/logs", logs)
        assert [(logs / name).read_text() for name in ("a/new", "b", "e/new")] == ["1\n"] * 3
        assert (logs / "c/d").is_dir()
        for call in (
            trial.files.download_file("/logs/c", logs / "c"),
            trial.files.download_file("/logs/c", logs / "file/c"),
            trial.files.download_directory("/logs/a", logs / "file"),
            trial.files.download_directory("/logs/a", logs / "loop"),
            trial.files.download_directory("/logs/a", one),
        ):
            with pytest.raises(OSError, match="in the way"):
                await call
        assert (await trial.exec(["true"])).ok


@pytest.mark.anyio
@pytest.mark.usefixtures("shared")
async def test_holes_take_no_room_without_tar_and_crowd_out_no_reward(
    registry: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    archive_blocks = []

    def measure(archive: IO[bytes], target: Path, max_bytes: int) -> list[str]:
        archive.flush()
        archive_blocks.append(os.fstat(archive.fileno()).st_blocks)
        return unpack(archive, target, max_bytes)

    monkeypatch.setattr("swarmbox._file_by_file.unpack", measure)
    monkeypatch.setattr("swarmbox._trial_files._MAX_DOWNLOAD_BYTES", 40 << 20)
    dotted = "for i in {1..16}; do truncate -s ${i}M a; printf x >>a; done"
    make = f"rm /usr/bin/tar; cd /logs; {dotted}; truncate -s 16M b c; echo 0 >reward"
    async with started(f"{registry}/debian:test", "/logs") as trial:
        assert (await trial.exec(["bash", "-ec", make])).ok
        await trial.files.download_directory("/logs", tmp_path / "all")
        await trial.files.download_file("/logs/a", tmp_path / "one")
    assert sorted(os.listdir(tmp_path / "all")) == ["a", "b", "reward"]
    assert (tmp_path / "all/reward").read_text() == "0\n"
    copies = tmp_path / "all/a", tmp_path / "one"
    assert all(copy.read_bytes()[1 << 20 :: 1 << 20] == b"x" * 16 for copy in copies)
    assert max(*archive_blocks, *(copy.stat().st_blocks for copy in copies)) < 8192


@pytest.mark.anyio
@pytest.mark.usefixtures("shared")
async def test_hard_links_stay_links_without_tar(registry: str, tmp_path: Path) -> None:
    make = "rm /usr/bin/tar; cd /logs; seq 9999 >a; cp a b; ln a c; mkdir d; ln b d/e"
    async with started(f"{registry}/debian:test", "/logs") as trial:
        assert (await trial.exec(["bash", "-ec", make])).ok
        await trial.files.download_directory("/logs", tmp_path)
    a, b, c, e = ((tmp_path / name).stat().st_ino for name in ("a", "b", "c", "d/e"))
    assert a == c != b == e
    assert (tmp_path / "d/e").read_text().endswith("\n9999\n")


@pytest.mark.anyio
@pytest.mark.usefixtures("shared")
async def test_an_upload_without_tar_replaces_what_is_in_its_way(
    registry: str, tmp_path: Path
) -> None:
    names = "pipe", "null", "link", "empty", "file/in", "loose/in", "linked/in"
    for name in names:
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_text("1")
    make = (
        "rm /usr/bin/tar; mkfifo pipe; ln -s /dev/null null; echo 0 >own; ln -s own link; "
        "mkdir empty real; touch file; ln -s none loose; ln -s real linked"
    )
    async with started(f"{registry}/debian:test", "/tests") as trial:
        assert (await trial.exec(["bash", "-ec", make], cwd="/tests")).ok
        await trial.files.upload_directory(tmp_path, "/tests")
        done = await trial.exec(["cat", *names, "real/in", "own"], cwd="/tests")
    assert done.stdout == b"111111110\n"


@pytest.mark.anyio
@pytest.mark.usefixtures("shared")
async def test_a_blocked_loop_is_not_a_broken_route(registry: str) -> None:
    async with started(f"{registry}/busybox:test") as trial:
        look = asyncio.create_task((await PortRoute.find(trial.sandbox)).is_broken())
        while not look.done():
            time.sleep(1)  # noqa: ASYNC251
            await asyncio.sleep(0)
        assert not look.result()


@pytest.mark.anyio
@pytest.mark.usefixtures("shared")
async def test_an_entrypoint_that_the_platform_held_up_has_not_failed(
    registry: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def starved(*_: object) -> AsyncIterator[pb.ExecEvent]:
        yield pb.ExecEvent(exit=pb.ExecEvent.Exit(exit_code=1, unscorable="starved"))

    async with started(extend_debian(registry, "held-up", {}, Entrypoint=["false"])) as trial:
        monkeypatch.setattr("swarmbox._entrypoint.follow", starved)
        with pytest.raises(SandboxLost, match="starved"):
            await trial.sandbox.run_entrypoint()


def group_of(image: str, command: list[str]) -> Job:
    services = [{"name": name, "image": image, "command": command} for name in ("main", "db")]
    return Job([], group=Group({"services": services}), memory_mib=64, disk_mib=64)


@pytest.mark.anyio
@pytest.mark.usefixtures("shared")
@pytest.mark.parametrize("service", ["", "db"])
async def test_a_command_that_ends_its_own_service_spoils_nothing(
    registry: str, service: str
) -> None:
    trial = Trial("trials", "it names no memory")
    try:
        await trial.start_group(group_of(f"{registry}/busybox:test", ["httpd", "-f"]), None)
        kill = "until killall -9 httpd; do sleep 0.1; done; exec sleep 600"
        done = await trial.exec(["sh", "-c", kill], service=service)
        assert (done.exit_code, done.reason) == (137, Reason.COMPLETED)
        with pytest.raises(BadRequest, match="is not running"):
            await trial.exec(["true"], service=service)
        trial.mark.check()
    finally:
        await trial.stop()


@pytest.mark.anyio
@pytest.mark.usefixtures("shared")
async def test_a_service_that_is_stopped_under_a_command_spoils_it(registry: str) -> None:
    trial = Trial("trials", "it names no memory")
    try:
        await trial.start_group(group_of(f"{registry}/busybox:test", ["httpd", "-f"]), None)
        command = asyncio.create_task(
            trial.exec(["sh", "-c", "touch /up; sleep 600"], service="db")
        )
        await trial.sandbox.service("db").exec(["sh", "-c", "until [ -e /up ]; do sleep 0.1; done"])
        await trial.sandbox.stop_service("db")
        with pytest.raises(Conflict, match="killed from outside"):
            await command
    finally:
        await trial.stop()


@pytest.mark.parametrize(
    ("command", "is_idle"),
    [
        ("sleep 86400", True),
        ("/bin/bash -c exec sleep inf", True),
        ("sh -c tail -f /dev/null", True),
        ("sleep 5", False),
        ("sh -c ./serve; sleep infinity", False),
    ],
)
def test_a_command_that_only_keeps_main_alive_is_left_out(command: str, is_idle: bool) -> None:
    _, main, _ = for_group(group_of("image", command.split()), None)
    assert main.idle == is_idle


@pytest.fixture
def small_disk(tmp_path: Path) -> Iterator[Path]:
    subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=16m", "none", tmp_path])
    yield tmp_path
    subprocess.check_call(["umount", "--lazy", tmp_path])


NOISY = "head -c 32M /dev/urandom >/logs/noise; echo 0 >/logs/reward"


@pytest.mark.anyio
@pytest.mark.usefixtures("shared")
async def test_a_small_tmpdir_costs_no_file(
    registry: str,
    small_disk: Path,
    tmp_path_factory: pytest.TempPathFactory,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    logs = tmp_path_factory.mktemp("logs")
    async with started(f"{registry}/debian:test", "/logs") as trial:
        monkeypatch.setattr("tempfile.tempdir", str(small_disk))
        assert (await trial.exec(["sh", "-c", NOISY])).ok
        await trial.files.download_directory("/logs", logs)
        await trial.files.upload_directory(logs, "/again")
        assert (await trial.exec(["cmp", "/logs/noise", "/again/noise"])).ok


@pytest.mark.anyio
@pytest.mark.usefixtures("shared")
@pytest.mark.parametrize("room_is_taken_meanwhile", [False, True])
async def test_an_agent_whose_logs_do_not_fit_is_scored_unless_a_grader_needs_them(
    registry: str, small_disk: Path, monkeypatch: pytest.MonkeyPatch, room_is_taken_meanwhile: bool
) -> None:
    if room_is_taken_meanwhile:
        monkeypatch.setattr("swarmbox._trial_files.room_for_download", lambda _: 2 << 30)
    image, logs = f"{registry}/debian:test", small_disk / "logs"
    async with started(image, "/logs") as trial, started(image) as grader:
        assert (await trial.exec(["sh", "-c", NOISY])).ok
        await trial.files.download_directory("/logs", logs)
        assert os.listdir(logs) == ["reward"]
        await trial.files.upload_directory(logs, "/logs")
        grader.mark = trial.mark
        with pytest.raises(SandboxLost, match="too little room"):
            await grader.files.upload_directory(logs, "/logs")


@pytest.mark.anyio
@pytest.mark.usefixtures("shared")
@pytest.mark.parametrize(
    "count", [1900, 3000], ids=["whose archive fits", "whose archive does not"]
)
async def test_many_small_files_fill_no_disk_and_crowd_out_no_reward(
    registry: str, small_disk: Path, count: int
) -> None:
    litter = f"cd /logs; for i in {{1..{count}}}; do echo >a$i; echo >z$i; done; echo 0 >reward"
    async with started(f"{registry}/debian:test", "/logs") as trial:
        assert (await trial.exec(["bash", "-ec", litter])).ok
        await trial.files.download_directory("/logs", small_disk / "logs", ["reward"])
    assert (small_disk / "logs/reward").read_text() == "0\n"
    assert shutil.disk_usage(small_disk).free > 8 << 20


@pytest.mark.anyio
@pytest.mark.usefixtures("shared")
@pytest.mark.parametrize("first", ["true", "rm /usr/bin/tar"])
async def test_a_file_that_no_disk_would_get_spoils_no_trial(
    registry: str, small_disk: Path, first: str
) -> None:
    image, logs = f"{registry}/debian:test", small_disk / "logs"
    async with started(image, "/logs") as trial, started(image) as grader:
        assert (
            await trial.exec(["sh", "-ec", f"{first}; mkfifo pipe; ln -s / /logs/out"], cwd="/logs")
        ).ok
        await trial.files.download_directory("/logs", logs)
        grader.mark = trial.mark
        await grader.files.upload_directory(logs, "/logs")
        assert not os.listdir(logs) and not trial.mark.error


def unscored(cluster: Cluster) -> list[str]:
    with urllib.request.urlopen(f"{cluster.urls[0]}/metrics") as page:
        lines = page.read().decode().splitlines()
    return [line.partition("total")[2] for line in lines if "unscored_by_run_total{" in line]


@pytest.mark.anyio
async def test_spoiled_trials_are_counted_by_cause(
    own: Cluster, caplog: pytest.LogCaptureFixture
) -> None:
    for fault in "none", "memory", "kill", "kill":
        trial = Trial("counted", "it names no memory")
        sandbox = await trial.start(Job([]), None, spare_memory_mib=64)
        if fault == "kill":
            await sandbox.kill()
        size = "100M" if fault == "memory" else "1M"
        with contextlib.suppress(Conflict, SandboxLost):
            await trial.exec(["dd", "if=/dev/zero", "of=/dev/null", f"bs={size}", "count=1"])
        await trial.stop()
        await trial.stop()
    unfit = Trial("counted", "")
    with pytest.raises(BadRequest):
        await unfit.start(Job([], memory_mib=1), None)
    await unfit.stop()
    assert spoiled_trials("counted") == {"killed": 2, "memory": 1, "not_started": 1}
    assert "run counted has not scored 3 of 4 trials (killed 2, memory 1)" in caplog.text
    assert unscored(own) == [
        '{cause="killed",fate="spoiled",run="counted"} 2',
        '{cause="memory",fate="spoiled",run="counted"} 1',
        '{cause="not_started",fate="spoiled",run="counted"} 1',
    ]


@pytest.mark.anyio
@pytest.mark.usefixtures("shared")
@pytest.mark.parametrize("names_limit", [True, False])
async def test_a_program_that_ends_its_own_sandbox_spoils_no_trial(
    tmp_path: Path, names_limit: bool
) -> None:
    job = Job([], memory_mib=64 * names_limit, isolation="gvisor")
    hog = ["dd", "if=/dev/zero", "of=/dev/null", "bs=700M", "count=1"]
    for _ in range(10):  # a busy host can starve the hog
        trial = Trial("trials", "it names no memory")
        try:
            await trial.start(job, "", spare_memory_mib=64)
            for command in hog, ["true"]:
                assert (await trial.exec(command)).reason == "out_of_memory"
            (tmp_path / "tests").write_text("")
            await trial.files.upload_file(tmp_path / "tests", "tests")
            with pytest.raises(FileNotFoundError, match="ran out of memory"):
                await trial.files.download_file("tests", tmp_path / "back")
            await trial.audit()
            assert names_limit
            return
        except SandboxLost as error:
            if "starved" not in str(error) and "froze" not in str(error):
                assert not names_limit and "it names no memory" in str(error)
                return
        finally:
            await trial.stop()
    pytest.fail("every try was spoiled")
