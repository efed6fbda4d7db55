"""Names that a delivery has taken, and that are then wanted for something else."""

from tests.support.lab import running_lab, site, trace, wait_until
from towline.client import Client

LEG = """#!/bin/bash
#SBATCH -n 1
echo leg >> legs
case $(wc -l < legs) in
  1) echo first > hist; sbatch leg.sh;;
  2) rm hist; sbatch leg.sh;;
  3) echo again > hist;;
esac
"""


def test_a_leg_delivers_a_name_that_an_earlier_one_has_removed(tmp_path):
    (here := tmp_path / "in").mkdir(), (here / "leg.sh").write_text(LEG)
    with running_lab(tmp_path / "lab", trace(site("east"), site("west")), stores=1) as lab, Client(lab.home) as client:
        lab.towline("submit", "--deliver", f"hist:west:{tmp_path}/there", "leg.sh", cwd=here)
        wait_until(lambda: len(client.jobs()) == 3, 200)
        wait_until(lambda: (job := client.status("3")).state == "completed" or "in the way" in (job.reason or ""), 200)
    assert (tmp_path / "there/hist").read_text() == "again\n"


def test_run_knows_a_link_that_was_delivered_into_its_directory(tmp_path):
    (here := tmp_path / "in").mkdir()
    script = "mkdir out; echo rain > out/hist; ln -s hist out/latest"
    with running_lab(tmp_path / "lab", trace(site("east"), site("west")), stores=1) as lab:
        lab.towline("run", "-n", 1, "--deliver", f"out:west:{here}", "--", "bash", "-ec", script, cwd=here)
    assert (here / "out/latest").read_text() == "rain\n"
    assert (here / "out/latest").is_symlink() and not list(here.rglob("*.yours*"))
