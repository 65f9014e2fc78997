import re
import subprocess
import sys

import pytest

from ..cluster import REPOSITORY, up


def test_rewards_are_right_and_the_same_when_a_worker_is_killed(
    request: pytest.FixtureRequest,
) -> None:
    # The first half of the jobs must all fit, so that they are still live at the kill.
    with up("--workers=4", "--slots=64") as cluster:
        example = [sys.executable, str(REPOSITORY / "examples/humaneval.py"), "--delay-all"]
        printed = subprocess.check_output([*example, cluster.file, "--kill-a-worker"], text=True)

    healthy, _, faulty, verdict = printed.splitlines()
    request.node.user_properties += [("when healthy", healthy), ("with a worker killed", faulty)]
    right = "164 of 164 references pass, 164 of 164 stubs fail, "
    assert healthy == right + "0 lost and run again"
    assert re.fullmatch(right + r"[1-9]\d* lost and run again", faulty)
    assert verdict == "the rewards are the same"


def test_nothing_is_run_again_for_any_cause_on_a_host_with_cores_to_spare() -> None:
    with up("--workers=2", "--slots=2") as cluster:
        example = [sys.executable, str(REPOSITORY / "examples/humaneval.py"), str(cluster.file)]
        ran = subprocess.run(example, text=True, capture_output=True, check=True)

    assert ran.stdout == "164 of 164 references pass, 164 of 164 stubs fail, 0 lost and run again\n"
    assert "also run again" not in ran.stderr
