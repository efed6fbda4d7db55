"""The room of a removed side job, which is kept for its chain."""

import pytest

from tests.support.lab import running_lab, site, trace, wait_until
from towline.client import Client

SIZE_BYTES = 100_000_000


@pytest.mark.parametrize("needs_room", [False, True])
def test_it_is_freed_when_the_chain_has_had_it_or_needs_it(tmp_path, needs_room):
    (inputs := tmp_path / "in").mkdir(), (tmp_path / "go").touch()
    fill = f"head -c {SIZE_BYTES} /dev/urandom"
    scripts = {"one": "sbatch side; sbatch two", "side": f"{fill} >large", "three": "test -s large"}
    scripts["two"] = "until [ -e go ]; do sleep 0.1; done" + f"; {fill} >other; sbatch three" * needs_room
    for name, text in scripts.items():
        (inputs / name).write_text(f"#!/bin/sh\n#SBATCH -n 1\n{text}\n")
    sites = (site(name, storage_quota_bytes=2 * SIZE_BYTES) for name in ("east", "west"))
    with running_lab(tmp_path / "lab", trace(*sites), stores=1) as lab, Client(lab.home) as client:
        lab.towline("submit", "one", cwd=inputs)
        client.wait(["1"], 300), client.wait(["2"], 300)
        wait_until(lambda: client.status("3").state == "running", 300)
        client.remove(["2"]), client.put("3", tmp_path / "go")
        assert client.wait(["3"], 300)[0].state == "completed"
        if needs_room:
            assert "lack the changes of job 2, which was removed" in client.wait(["4"], 300)[0].reason
        else:
            wait_until(lambda: all(each.stored_bytes < SIZE_BYTES for each in client.sites()), 300)
