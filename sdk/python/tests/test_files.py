"""Single files of any size."""

import os
from pathlib import Path

import pytest

import swarmbox
from swarmbox._transfers import TooLarge


@pytest.mark.parametrize("size", [0, (1 << 20) - 4096, 6_000_000])
def test_one_file_goes_both_ways(client: swarmbox.Client, tmp_path: Path, size: int) -> None:
    content, local = os.urandom(size), tmp_path / "tool"
    local.write_bytes(content)
    local.chmod(0o755)
    with client.start() as box:
        box.upload(local, "bin/")
        box.upload(local, "bin")
        box.write_file("written", content)
        assert box.exec(["sh", "-c", "test -x bin/tool && cmp bin/tool written"]).ok
        assert box.read_file("written") == content
        assert box.download("bin/tool", tmp_path / "new" / "copy") == []
        box.download("written", tmp_path)
        with pytest.raises(TooLarge):
            box.download("written", tmp_path / "none", max_bytes=size - 1)
    assert (tmp_path / "new" / "copy").read_bytes() == content
    assert (tmp_path / "written").read_bytes() == content
    assert os.access(tmp_path / "new" / "copy", os.X_OK)
    assert sorted(os.listdir(tmp_path)) == ["new", "tool", "written"]
