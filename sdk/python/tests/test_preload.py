import json
import subprocess
from dataclasses import replace
from urllib.request import Request, urlopen

import pytest
from human_eval.data import read_problems

import swarmbox
from swarmbox import Job

from .cluster import REPOSITORY, eventually, up

IS_WARM = "print('swarmbox-template' in open('/proc/self/maps').read())"


def test_preload_through_each_interface() -> None:
    with up("--workers=1", "--slots=8", "--run-code-preload=decimal") as cluster:

        def run_code() -> bool:
            body = json.dumps({"code": IS_WARM, "language": "python"}).encode()
            request = Request(cluster.url + "/run_code", body, {"Content-Type": "application/json"})
            with urlopen(request) as reply:
                return bool(json.load(reply)["run_result"]["stdout"] == "True\n")

        def command_line() -> bool:
            run = [str(REPOSITORY / "bin/swarmbox"), "run", "--dir", str(cluster.directory)]
            run += ["--preload=decimal,re", "--", "python3", "-c", IS_WARM]
            return subprocess.check_output(run) == b"True\n"

        eventually(run_code)
        eventually(command_line)
        with swarmbox.Client(cluster.urls) as client:
            compare_on_humaneval(client)
            with pytest.raises(TypeError, match="list of modules"):
                client.start(Job(["python3"], preload="numpy"))


def compare_on_humaneval(client: swarmbox.Client) -> None:
    warm = Job(["python3", "main.py"], preload=["typing", "random", "math"])
    programs = {
        f"{name}/{kind}": f"import random; random.seed(0)\n{problem['prompt']}{completion}\n"
        f"{problem['test']}\ncheck({problem['entry_point']})"
        for name, problem in read_problems().items()
        for kind, completion in enumerate([problem["canonical_solution"], "    pass"])
    }

    def results(like: Job) -> list[swarmbox.Result]:
        with client.run() as run:
            run.submit(replace(like, key=k, files={"main.py": v}) for k, v in programs.items())
            return [each for each in run.results() if isinstance(each, swarmbox.Result)]

    cold = {r.key: (r.exit_code, r.stdout, r.stderr) for r in results(replace(warm, preload=[]))}
    eventually(lambda: not client.start(warm).result().cold_reason)
    compared = [r for r in results(warm) if not r.cold_reason and r.key in cold]
    assert len(compared) > len(programs) / 2
    for result in compared:
        assert (result.exit_code, result.stdout, result.stderr) == cold[result.key], result.key
