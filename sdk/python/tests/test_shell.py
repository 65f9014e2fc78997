"""Shells, directories, lists, and sandboxes that outlive their blocks."""

import io
import itertools
import os
import tarfile
from pathlib import Path

import pytest

import swarmbox
from swarmbox import Job, Reason, State
from swarmbox._directories import unpack

from .cluster import Cluster, eventually


@pytest.mark.parametrize(
    ("end", "code"),
    [("false || exit 0", 0), ("false || exec true", 0), ("(exit 3) || exit", 3), ("exec 2>&-", 0)],
)
def test_saving_a_shells_state_neither_runs_a_trap_nor_needs_stderr(
    client: swarmbox.Client, end: str, code: int
) -> None:
    with client.start() as box:
        shell = box.shell()
        done = shell.run(f"set -Eeuo pipefail; trap 'echo failed' ERR; A=1; {end}; A=2")
        assert (done.exit_code, done.stdout, done.stderr) == (code, b"", b"")
        assert shell.run("echo $A").stdout == (b"1\n" if "||" in end else b"2\n")


def test_a_shell_keeps_its_state_through_failures(client: swarmbox.Client) -> None:
    with client.start() as box:
        shell = box.shell("agent")
        first = shell.run(
            "mkdir 'a b'; cd 'a b'; export A=$'1\\n'; B=(x y); unset LANG; f() { echo f$1; }"
        )
        assert (first.exit_code, first.stdout, first.stderr) == (0, b"", b"")
        assert shell.run("C=3; exit 7").exit_code == 7
        assert shell.run("set -eu; D=4; false; D=5").exit_code == 1
        own_trap = shell.run("trap 'echo bye' EXIT; E=6; (exit 3)")
        assert (own_trap.exit_code, own_trap.stdout) == (3, b"bye\n")
        assert shell.run("if then").exit_code == 2
        assert shell.run("C=0; cd /; sleep 99", timeout_s=0.3).reason is Reason.TIMEOUT
        show = 'echo "$PWD" ${B[1]} $C$D$E ${LANG-none} $(f 8) $(printenv A B) $(cat)'
        done = client.attach(box.id).shell("agent").run(show, stdin="in")
        assert (done.stdout, done.stderr) == (b"/work/a b y 346 none f8 1 in\n", b"")
        assert box.shell().run("echo $PWD $C").stdout == b"/work\n"
    last = box.result().commands[-1]
    assert (last.number, last.command, last.last_output) == (8, ["echo $PWD $C"], b"/work\n")


def test_a_command_that_changes_nothing_starts_no_other_process(client: swarmbox.Client) -> None:
    with client.start() as box:
        shell = box.shell()
        shell.run("cd /tmp; export A=1; f() { :; }; alias a=b; set -o pipefail")
        pids = [int(shell.run("cd /tmp; f\necho $$").stdout) for _ in range(20)]
        assert min(later - earlier for earlier, later in itertools.pairwise(pids)) == 1
        assert shell.run("stat -c %a /tmp/.swarmbox-seen-*").stdout == b"600\n"


@pytest.mark.parametrize(
    "change",
    [
        "A=a",
        "export A",
        "unset A",
        "declare -i n",
        "f() { :; }",
        "alias a=b",
        "pushd -n /usr",
        "umask 7",
        "ulimit -Sn 99",
        "shopt -s dotglob",
        "L[1]=z",
        "set -o posix",
        "unset LANG",
        "rm /tmp/.swarmbox-s*",
    ],
)
def test_no_change_passes_for_none(client: swarmbox.Client, change: str) -> None:
    show = "declare -p A n L LANG; declare -f f; alias a; dirs; umask; ulimit -n; shopt dotglob"
    lines = ["shopt -s nocasematch; A=A L=(x y)", "true", change, "true", show]
    with client.start() as box:
        shell = box.shell()
        said = b"".join(shell.run(line).stdout for line in lines)
        assert said == box.exec(["bash", "-c", "\n".join(lines)]).stdout


@pytest.mark.parametrize("before", ["", 'A="it\'s \\\\ é"; f() { :; }', "A=1; exec true"])
@pytest.mark.parametrize("hang", ["exec 2>&1; A=3; exec 3>&1; sleep 99", "exec sleep 99"])
def test_a_timeout_after_an_exec_leaves_a_shell_as_it_was(
    client: swarmbox.Client, before: str, hang: str
) -> None:
    show = 'echo "$PWD $A"; declare -f f'
    with client.start() as box:
        if before:
            box.shell("one").run(before)
            box.shell("twin").run(before)
        assert box.shell("one").run(f"cd /usr; A=2; {hang}", timeout_s=1).reason is Reason.TIMEOUT
        done = box.shell("one").run(show)
        assert (done.stdout, done.stderr) == (box.shell("twin").run(show).stdout, b"")


def test_a_shell_survives_odd_commands(client: swarmbox.Client) -> None:
    with client.start() as box:
        shell = box.shell()
        assert shell.run("").ok
        assert shell.run("shopt -s extglob\nf() { case $1 in @(a|b)) echo yes;; esac; }").ok
        assert shell.run("shopt -s nocasematch; A=1 uid=2 IFS=A; mkdir d; cd d; rmdir ../d").ok
        done = shell.run('f a; echo "$A$uid $PWD"; stat -c %a /tmp/.swarmbox-shell-*')
        assert done.stdout == b"yes\n12 /work\n600\n"
        assert done.stderr == b"bash: cannot return to /work/d\n"
        assert shell.run("wc -c <<<" + "x" * 200_000).stdout == b"200001\n"
        shell.run("A=2; ulimit -f 0")  # so it is killed while it saves
        assert shell.run('echo "$A"').stdout == b"1\n"
        box.exec(["sh", "-c", "echo 'echo planted' >p; ln -sf /work/p /tmp/.swarmbox-shell-*"])
        refused = shell.run("true")
        assert (refused.exit_code, refused.stdout) == (126, b"")


@pytest.mark.parametrize(
    "ending",
    [
        "true",
        "true && X=1 exec true",
        "f() { exec true; }; f",
        "trap 'echo bye' EXIT; exit 3",
        "trap : EXIT; : 'sys.exit()'; exit",
        "set -e; trap : EXIT; false",
    ],
)
def test_a_shell_keeps_its_state_however_a_command_ends(
    client: swarmbox.Client, ending: str
) -> None:
    with client.start() as box:
        shell = box.shell()
        line = f"export EPOCHS=9 BASH_OPTS=x; cd /usr; pushd /tmp; (cd /; exit); {ending}"
        assert shell.run(line).stderr == b""
        done = shell.run(
            "echo $EPOCHS $BASH_OPTS $PWD; popd; exec >/dev/null; echo hidden; false; exit"
        )
        assert (done.stdout, done.stderr, done.exit_code) == (b"9 x /tmp\n/usr\n", b"", 1)


SHADOWED = ": . [ alias command compgen declare echo eval local printf read return set shopt umask"
SEQUENCES = [
    ["declare -A m", "m[a]=1; m[b]=2", "declare -p m"],
    ["declare -A m=(); declare -a l=()", "declare -p m l"],
    ["export A; declare -i n; declare -u u; declare -n r", "A=1 n=1+1 u=a r=u", "echo $n $r"],
    ["export A; readonly B", "A=1", "printenv A; declare -p B"],
    ["readonly IFS=$'\\n'; declare -A m; A='declare -A x'", "declare -p IFS m A x"],
    ["IFS=:; shopt -s globstar nocasematch failglob; shopt -u sourcepath", "true", "shopt -p"],
    ["shopt -s extglob nullglob", "shopt -u extglob expand_aliases", "shopt -p"],
    ["ulimit -Sn 99; ulimit -Hn 200; ulimit -f 5000", "ulimit -Sn 150", "ulimit -Sa; ulimit -Ha"],
    ["a-b() { echo c; }; export POSIXLY_CORRECT=1; ulimit -f 5000", "true", "ulimit -f; a-b"],
    ["exit() { echo no; }; A=1", "exit 3; echo $A; (builtin exit 4)"],
    ["function exit { echo no; }", "false"],
    ["exec () { echo a; }; trap() { echo b; }; A=1", "exec; trap; echo $A"],
    ["alias alias=false a='echo \"b'\\''\"' z=true", "true", "a"],
    *(
        [f"function {name} {{ builtin echo no; }}; A=1", "B=2", "builtin echo $A$B; false"]
        for name in SHADOWED.split()
    ),
]


def test_a_shell_answers_as_one_bash_does(client: swarmbox.Client) -> None:
    got, wanted = {}, {}
    with client.start() as box:
        for lines in SEQUENCES:
            shell = box.shell()
            said = [shell.run(line) for line in lines]
            got[lines[0]] = b"".join(done.stdout for done in said), said[-1].exit_code
            one = box.exec(["bash", "-O", "expand_aliases", "-c", "\n".join(lines)])
            wanted[lines[0]] = one.stdout, one.exit_code
    assert got == wanted


@pytest.mark.parametrize(
    "line",
    [
        "ulimit -n 4",
        "export BIG=$(printf %0200000d)",
        "set -e; trap : EXIT; f() { false; }; f",
        "A=1; command exec true",
        "A=1; builtin trap : EXIT; builtin exit",
    ],
)
def test_a_shell_says_when_it_could_not_keep_its_state(client: swarmbox.Client, line: str) -> None:
    with client.start() as box:
        shell = box.shell()
        assert b"state was not saved" in shell.run(line).stderr + shell.run("true").stderr
        assert shell.run("true").stderr == b""


def test_links_survive_an_upload_and_fail_no_download(
    client: swarmbox.Client, tmp_path: Path
) -> None:
    (tmp_path / "data").mkdir()
    (tmp_path / "data/new").touch()
    with client.start() as box:
        box.exec(["sh", "-c", "mkdir volume; ln -s volume data; touch data/old; ln -P data twin"])
        box.upload(tmp_path, ".")
        assert box.exec(["ls", "volume"]).stdout == b"new\nold\n"
        assert len(box.download(".", tmp_path / "back")) == 1


def test_leaving_a_run_kills_what_was_started_under_its_name(client: swarmbox.Client) -> None:
    with client.run() as run:
        box = client.start(run=run.name)
    eventually(lambda: box.state() is State.EXITED, within_s=20)


def test_a_directory_goes_in_and_out(client: swarmbox.Client, tmp_path: Path) -> None:
    sent, back, large = tmp_path / "sent", tmp_path / "back", os.urandom(9 << 20)
    (sent / "a/empty").mkdir(parents=True)
    (sent / "a/large").write_bytes(large)
    (sent / "run").write_text("#!/bin/sh\nln -s /etc/passwd outside; ln -s a/large inside")
    (sent / "run").chmod(0o755)
    with client.start() as box:
        box.upload(sent, "new/dir")
        assert box.exec(["./run"], cwd="new/dir").ok
        assert box.download("new/dir", back) == ["outside"]
        assert (back / "inside").read_bytes() == large
        assert (back / "a/empty").is_dir()
        for odd in "tab\\there", "-":
            box.upload(sent / "a", odd)
            box.download(odd, back / odd)
            assert (back / odd / "large").read_bytes() == large
        with pytest.raises(OSError, match="more than 1000 bytes"):
            box.download("new/dir", back, max_bytes=1000)
        with pytest.raises(OSError, match="No such file"):
            box.download("none", back)
        with pytest.raises(OSError, match="Read-only"):
            box.upload(sent, "/usr/new")


def test_a_detached_sandbox_is_found_by_its_labels(
    cluster: Cluster, client: swarmbox.Client
) -> None:
    run = f"detached-{os.getpid()}"
    with swarmbox.Client(cluster.urls) as first:
        for task in "1", "2":
            with first.start(Job([], idle=True, labels={"task": task}), run=run) as box:
                box.detach()
    eventually(lambda: len(client.list(run=run, state=State.RUNNING)) == 2)
    [found] = client.list(run=run, labels={"task": "2"})
    assert found.id == box.id
    for status in client.list(run=run):
        with client.attach(status.id) as again:
            assert again.exec(["true"]).ok


def test_no_archive_writes_outside_its_directory(tmp_path: Path) -> None:
    secret, archive = tmp_path / "secret", io.BytesIO()
    secret.write_text("kept")
    members = {
        "../secret": (tarfile.REGTYPE, ""),
        str(secret): (tarfile.REGTYPE, ""),
        "hard": (tarfile.LNKTYPE, "../secret"),
        "up": (tarfile.SYMTYPE, "here/.."),
        "here": (tarfile.SYMTYPE, "."),
        "up/secret": (tarfile.SYMTYPE, "x"),
        "pipe": (tarfile.FIFOTYPE, ""),
    }
    with tarfile.open(fileobj=archive, mode="w") as tar:
        for name, (kind, link) in members.items():
            member = tarfile.TarInfo(name)
            member.type, member.linkname = kind, link
            tar.addfile(member)
    assert set(unpack(archive, tmp_path / "into", 100)) == set(members) - {"here"}
    assert (os.listdir(tmp_path / "into"), secret.read_text()) == (["here"], "kept")


def test_a_member_that_cannot_be_made_is_left_out(tmp_path: Path) -> None:
    (tmp_path / "full/kept").mkdir(parents=True)
    (tmp_path / "mine").symlink_to("/tmp")
    archive = io.BytesIO()
    members = {
        "file": tarfile.REGTYPE,
        "file/below": tarfile.REGTYPE,
        "file/../up": tarfile.DIRTYPE,
        "full": tarfile.REGTYPE,
        "full/kept/..": tarfile.REGTYPE,
        "mine": tarfile.DIRTYPE,
        "nowhere": tarfile.SYMTYPE,
    }
    for name, kind in members.items():
        member = tarfile.TarInfo(name)
        member.type = kind
        archive.write(member.tobuf())
    left_out = ["file/below", "full", "full", "mine", "nowhere", "up"]
    assert unpack(archive, tmp_path, 100) == left_out
    assert (tmp_path / "full/kept").is_dir() and (tmp_path / "mine").is_symlink()


@pytest.mark.parametrize(
    "last", [{"name": "directory", "type": tarfile.SYMTYPE}, {"mtime": 1 << 80}, {"size": -512}]
)
def test_a_bad_archive_is_an_error_and_leaves_no_link_out(
    tmp_path: Path, last: dict[str, object]
) -> None:
    archive = io.BytesIO()
    members: list[dict[str, object]] = [
        {"name": "directory", "type": tarfile.DIRTYPE},
        {"name": "out", "type": tarfile.SYMTYPE, "linkname": ".."},
        last,
    ]
    for fields in members:
        member = tarfile.TarInfo("file")
        for field, value in fields.items():
            setattr(member, field, value)
        archive.write(member.tobuf(tarfile.GNU_FORMAT))
    with pytest.raises(OSError, match=r"no sound archive|Is a directory"):
        unpack(archive, tmp_path, 1 << 30)
    assert "out" not in os.listdir(tmp_path)


@pytest.mark.parametrize("tag", ["", "test", "agent"])
def test_output_that_is_logged_through_tee_or_proc_arrives(
    client: swarmbox.Client, registry: str, tag: str
) -> None:
    scripts = {
        "exec > >(tee /tmp/log); echo hi": b"hi\n",
        "exec > >(sleep 0.05; tee /tmp/log | cat) 2>&1; echo hi >&2": b"hi\n",
        "exec > >(tee /tmp/log); head -c 500000 /dev/zero": bytes(500_000),
        "echo a >/proc/self/fd/1; echo b >/proc/$$/fd/1; tee /dev/stdout <<<c": b"a\nb\nc\nc\n",
    }
    with client.start(Job([], idle=True, image=tag and f"{registry}/debian:{tag}")) as box:
        for script, printed in [*scripts.items()] * 5:
            assert box.exec(["bash", "-c", script]).stdout == printed, script
        assert box.exec(["bash", "-c", "sleep 600 | tee /tmp/log &"]).ok
