"""What a script's directives and variables mean for the queue's commands that it calls."""

from tests.end_to_end.test_directives import me, write  # noqa: F401
from tests.support.command import shared_home  # noqa: F401


def test_srun_appends_and_overcommits_if_the_directives_say_so(me):  # noqa: F811
    (me.cwd / "model.log").write_text("year 1\n")
    write(me, "#!/bin/sh\n#SBATCH -n 1 --open-mode=append -O\nsrun -n 3 -o model.log echo year 2")
    me("run", "job.slurm")
    assert (me.cwd / "model.log").read_text() == "year 1\n" + "year 2\n" * 3


def test_dates_are_in_the_zone_that_the_script_has(me):  # noqa: F811
    script = """#!/bin/sh
#SBATCH -n 1 --time=10:00:00
hours_left() { echo $((($(date -d "$1" +%s) - $(date +%s) + 1800) / 3600)); }
hours_left "$(squeue -h -o %e)"
export TZ=WEST+7
hours_left "$(scontrol show job | sed -n 's/.*EndTime=//p')"
hours_left "@$(SLURM_TIME_FORMAT=%s sacct -nP -o Start)"
"""
    write(me, script)
    assert me("run", "job.slurm", TZ="Asia/Tokyo").stdout == "10\n10\n0\n"
