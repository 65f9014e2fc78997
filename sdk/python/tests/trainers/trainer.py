"""One life of a trainer. It writes all that it sends and gets to a log, one JSON object a line."""

import asyncio
import contextlib
import json
import random
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import swarmbox
from swarmbox import Job, Lost, Outcome

JOBS_PER_STEP = 30
# By a trainer's reruns. Those that have any must lose a job, and six can all land on witnesses.
LASTING_JOBS = {0: 6, 1: 12, 9: 12}


class PlannedCrashError(Exception):
    pass


class Trainer:
    def __init__(self, directory: Path, name: str, life: int, until: float, retention_s: float):
        self._name, self._life, self._until, self._retention_s = name, life, until, retention_s
        self._saved = directory / f"{name}.saved"
        self._log = (directory / f"{name}.{life}.jsonl").open("a", buffering=1)
        self._chance = random.Random(f"{name} {life}")

    def resuming(self) -> None:
        """Train in named steps, as the README says, and now and then die of an exception."""
        saved: Any = {"step": 0, "cursor": "", "keys": []}
        if self._saved.exists():
            saved = json.loads(self._saved.read_text())
        with swarmbox.Client() as client:
            while True:
                name = f"{self._name}-{saved['step']}"
                jobs = [_job(name, n, key=str(n)) for n in range(JOBS_PER_STEP)]
                run = client.run(name, cursor=saved["cursor"], key_retention_s=self._retention_s)
                with self._block(name), run:
                    lacking = [job for job in jobs if job.key not in saved["keys"]]
                    self._note(name, "submitted", jobs=[job.labels["job"] for job in lacking])
                    run.submit(lacking)
                    for outcome in run.results(progress=False):
                        self._note_outcome(name, outcome)
                        if self._chance.random() < 0.01 and time.time() < self._until:
                            raise PlannedCrashError
                        saved["keys"].append(outcome.key)
                        self._save({**saved, "cursor": run.cursor})
                    self._note(name, "finished")
                if time.time() > self._until:
                    return
                saved = {"step": saved["step"] + 1, "cursor": "", "keys": []}
                self._save(saved)

    async def impatient(self) -> None:
        """Train in unnamed runs with no reruns. Every other one has a job that must be killed."""
        async with swarmbox.AsyncClient() as client:
            step = 0
            while time.time() < self._until:
                step += 1
                run = client.run(max_reruns=0, key_retention_s=self._retention_s)
                jobs = [_job(run.name, n) for n in range(JOBS_PER_STEP)]
                limit_s = None
                if step % 2:
                    jobs.append(Job(["sleep", "600"], labels={"job": "endless"}))
                    limit_s = self._chance.choice([0.01, 0.5, 3])
                with contextlib.suppress(TimeoutError), self._block(run.name):
                    async with asyncio.timeout(limit_s), run:
                        self._note(run.name, "submitted", jobs=[job.labels["job"] for job in jobs])
                        await run.submit(jobs)
                        async for outcome in run.results(progress=False):
                            self._note_outcome(run.name, outcome)
                        self._note(run.name, "finished")

    def lasting(self, max_reruns: int) -> None:
        """Keep jobs on several workers through all the faults, so that some are surely lost."""
        wait = f"while [ $(date +%s) -lt {self._until:.0f} ]; do sleep 1; done"
        with swarmbox.Client() as client:
            run = client.run(max_reruns=max_reruns, key_retention_s=self._retention_s)
            with self._block(run.name), run:
                # One at a time, or they would share a worker.
                for number in range(LASTING_JOBS[max_reruns]):
                    self._note(run.name, "submitted", jobs=[str(number)])
                    run.submit([_job(run.name, number, wait=wait)])
                    run.flush()
                for outcome in run.results(progress=False):
                    self._note_outcome(run.name, outcome)
                self._note(run.name, "finished")

    @contextlib.contextmanager
    def _block(self, run: str) -> Iterator[None]:
        try:
            yield
        except (PlannedCrashError, TimeoutError):
            self._note(run, "left", early=True)
            raise
        self._note(run, "left", early=False)

    def _note_outcome(self, run: str, outcome: Outcome) -> None:
        said = outcome.cause if isinstance(outcome, Lost) else outcome.stdout.decode()
        event = "lost" if isinstance(outcome, Lost) else "result"
        self._note(run, event, job=outcome.labels["job"], id=outcome.id, said=said)

    def _note(self, run: str, event: str, **fields: object) -> None:
        line = {"at": time.time(), "life": self._life, "run": run, "event": event, **fields}
        self._log.write(json.dumps(line) + "\n")

    def _save(self, saved: object) -> None:
        self._saved.with_suffix(".new").write_text(json.dumps(saved))
        self._saved.with_suffix(".new").replace(self._saved)


def _job(run: str, number: int, key: str | None = None, wait: str = "") -> Job:
    seconds = min(random.Random(f"{run} {number}").expovariate(1), 3)
    wait = wait or f"sleep {seconds:.2f}"
    script = f"{wait}; echo -n {run} {number}"
    return Job(["sh", "-c", script], key=key, labels={"job": str(number)})


if __name__ == "__main__":
    directory, name, life, until, retention_s = sys.argv[1:]
    trainer = Trainer(Path(directory), name, int(life), float(until), float(retention_s))
    try:
        if name.startswith("resuming"):
            trainer.resuming()
        elif name.startswith("impatient"):
            asyncio.run(trainer.impatient())
        else:
            trainer.lasting(max_reruns=int(name.removeprefix("lasting-")))
    except PlannedCrashError:
        sys.exit(3)
