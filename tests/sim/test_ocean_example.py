import subprocess
from pathlib import Path

from towline.sim.simulate import simulate
from towline.sim.trace import load_trace

OCEAN = Path(__file__).parents[2] / "examples/ocean"


def test_the_model_gives_the_same_output_on_any_number_of_ranks(tmp_path):
    subprocess.run(["mpifort.mpich", "-O2", "-o", "ocean", OCEAN / "ocean.f90"], cwd=tmp_path, check=True)
    (tmp_path / "ocean.nml").write_text("&settings ny=3 steps=30 /\n")

    def output(ranks, member):
        command = ["mpiexec.mpich", "-n", str(ranks), "./ocean", f"member={member}"]
        return subprocess.run(command, cwd=tmp_path, check=True, capture_output=True, text=True).stdout

    alone = output(1, 1)
    assert "step     30" in alone and alone == output(2, 1) == output(4, 1)
    assert alone.splitlines()[1:] != output(1, 2).splitlines()[1:]


def test_in_the_demo_every_member_moves_and_pilots_end_in_every_way():
    outcome = simulate(load_trace(OCEAN / "demo.json"), timeline=True)
    assert not outcome.ended_wrongly and all(len(job.spans) >= 3 for job in outcome.members)
    causes = " ".join(run.end for run in outcome.timeline.runs)
    assert all(words in causes for words in ("wall limit", "given notice", "pilot preempted"))
