"""Flags whose effect the comparisons in test_random_scripts.py cannot show."""

import asyncio
import subprocess
from pathlib import Path

import msgspec

from tests.pilot.test_steps import batch, outcome, through_restarts
from tests.support import legs
from towline.protocol.orders import Exited


async def test_a_heterogeneous_step_is_one_world_on_its_components(two_sites, tmp_path):
    script = """
        srun -n 1 ./legs tide 12 40 : -n 2 ./legs tide 12 40
        srun -l --het-group=1 -n 2 hostname : --het-group=0 -n 1 hostname | sort
        SLURM_CPUS_PER_TASK=8 srun --het-group=1 -n 1 printenv SLURM_CPUS_PER_TASK
    """
    spec = await batch(two_sites, 3, script, legs.prepare(tmp_path / "in"))
    spec.programs = [msgspec.structs.replace(spec.programs[0], ranks=n, slots_by_node=[1] * n) for n in (1, 2)]
    exited, _ = await through_restarts(two_sites, spec, 0)
    assert await two_sites.printed(exited) == legs.leg("tide", 3)[0] + "0: rank-1\n1: rank-2\n2: rank-0\n1\n"


async def test_a_steps_limits_count_its_run_time_through_restarts(two_sites):
    script = "srun -W 1 sh -c 'sleep $((PMI_RANK * 1000))'; echo $?; MPIEXEC_TIMEOUT=1 mpiexec sleep 1000; echo $?"
    exited, _ = await through_restarts(two_sites, await batch(two_sites, 3, script), 0, longest_s=0.5)
    assert await two_sites.printed(exited) == "137\n255\n"


async def test_a_move_may_come_while_the_launcher_reads_a_file(two_sites, tmp_path):
    first = "echo 0 echo sea; yes '# more than a pipe holds' | head -n 20000"
    pause = f"touch {tmp_path}/ready; until [ -e {tmp_path}/go ]; do sleep 0.05; done"
    script = f"srun -l --multi-prog <({first}; {pause}; echo 1 echo ice) | sort"
    spec = await batch(two_sites, 2, script, env={"TOWLINE_WRITABLE": str(tmp_path)})
    run = two_sites.launch(spec, nodes := await two_sites.add_nodes("a", "b"))
    while not (tmp_path / "ready").exists():
        await asyncio.sleep(0.05)
    checkpoint = await run.cut()
    await run.stop()
    (tmp_path / "go").touch()
    exited = await two_sites.launch(spec, nodes[::-1], checkpoint).report(Exited)
    assert await two_sites.printed(exited) == "0: sea\n1: ice\n"


async def test_a_missing_file_fails_its_step_and_an_endless_one_the_job(two_sites):
    exited, stdout, stderr = await outcome(two_sites, 2, "mpiexec -f absent true; echo $?; srun --multi-prog /dev/zero")
    assert stdout == "1\n" and "absent: No such file" in stderr
    assert "reads at most 16 MiB of /dev/zero" in exited.failure


async def test_a_stand_in_gets_its_answer_although_the_socket_first_reports_its_end(two_sites, tmp_path):
    (inputs := tmp_path / "in").mkdir()
    source = Path(__file__).with_name("programs") / "early_end.c"
    subprocess.run(["cc", "-shared", "-fPIC", source, "-o", inputs / "early_end.so"], check=True)
    script = "export LD_PRELOAD=$PWD/early_end.so:$LD_PRELOAD; srun -n 1 echo sea && scontrol show hostnames ice"
    exited, stdout, stderr = await outcome(two_sites, 1, script, inputs, sites="a")
    assert (stdout, stderr) == ("sea\nice\n", "") and not exited.failure
