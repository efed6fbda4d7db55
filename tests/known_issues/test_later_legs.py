"""What a job's later legs miss."""

from tests.known_issues.runner import known_issue


@known_issue("next-leg-reads-no-profile")
def test_a_login_script_that_a_job_submits_reads_the_profile(towline, tmp_path):
    (tmp_path / ".profile").write_text("export TIDE=profile\n")
    (towline.cwd / "next.sh").write_text("#!/bin/bash -l\necho $TIDE\n")
    towline.script("job.slurm", "#SBATCH -n 1\nTIDE=script sbatch -Q next.sh")
    return towline("run", "job.slurm", HOME=str(tmp_path), SHELL="/bin/bash").stdout == "profile\n"
