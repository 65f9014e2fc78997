"""Trainers go on while one cell's ledger is down."""

import signal
import subprocess

import pytest

import swarmbox
from swarmbox import Job
from swarmbox._missing import home_is_missing
from swarmbox._proto import api_pb2 as pb

from .cluster import REPOSITORY, Cluster, eventually, up
from .test_run import echoes, outputs


def signal_ledger(cluster: Cluster, client: swarmbox.Client, number: signal.Signals) -> None:
    for replica in range(3):
        cluster.signal("ledger", replica, number)
    missing = (0,) if number == signal.SIGSTOP else ()
    eventually(lambda: client.read_feed("none", partial=True).missing_cells == missing)


def test_new_runs_need_no_missing_cell() -> None:
    flags = "--cells=3", "--workers=3", "--slots=100", "--schedulers=1"
    with up(*flags) as cluster, swarmbox.Client(cluster.urls) as client:
        with client.run("young") as run:
            run.submit(echoes(30))
            first = {outcome.id for outcome in run.results()}
        signal_ledger(cluster, client, signal.SIGSTOP)
        try:
            with client.run() as run:
                run.submit(echoes(60))
                assert outputs(list(run.results())) == list(range(60))
            keys = [result.key for result in client.read_feed(run.name, partial=True).results]
            missing = pb.Missing(cells=[0], of=3)
            assert keys and not any(home_is_missing(missing, run.name, key) for key in keys)

            with client.run("new") as run:
                run.submit(echoes(120))
                assert outputs(list(run.results())) == list(range(120))

            ls = [str(REPOSITORY / "bin/swarmbox"), "ls", "--partial", "--url", cluster.urls[0]]
            listed = subprocess.run(ls, capture_output=True, text=True, check=False)
            assert listed.returncode and "new" in listed.stdout and "[0]" in listed.stderr
        finally:
            signal_ledger(cluster, client, signal.SIGCONT)
        with client.run("young") as run:
            run.submit(echoes(30))
            assert {outcome.id for outcome in run.results()} == first


def test_an_old_run_holds_back_only_the_jobs_that_may_have_run_in_the_missing_cell() -> None:
    flags = "--cells=2", "--workers=2", "--slots=32", "--schedulers=1", "--retention=2s"
    with up(*flags) as cluster, swarmbox.Client(cluster.urls, patience_s=3) as client:
        runs = [client.run(f"r{i}", key_retention_s=2) for i in range(24)]
        for run in runs:
            run.submit(echoes(1))
        ids = {run.name: next(run.results()).id for run in runs}

        def expired(sandbox_id: str) -> bool:
            status = [str(REPOSITORY / "bin/swarmbox"), "status", "--url", cluster.urls[0]]
            return bool(subprocess.call([*status, sandbox_id], stdout=subprocess.DEVNULL))

        eventually(lambda: all(map(expired, ids.values())))
        signal_ledger(cluster, client, signal.SIGSTOP)
        try:
            # No other cell has heard of this run.
            name = next(n for n in ids if not client.read_feed(n, partial=True).results)
            run = client.run(name, key_retention_s=2)
            run.submit([*echoes(1), Job(["echo", "1"])])
            assert next(run.results()).key != "0"
            with pytest.raises(swarmbox.Unavailable, match=r"need cells \[0\]"):
                next(run.results())
        finally:
            signal_ledger(cluster, client, signal.SIGCONT)
        assert [outcome.id for outcome in run.results()] == [ids[name]]
