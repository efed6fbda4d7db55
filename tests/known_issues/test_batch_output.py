"""A batch script's output file."""

from tests.known_issues.runner import known_issue


@known_issue("logs-misses-a-rewritten-output-file", is_race=True)
def test_logs_has_the_text_that_overwrites_the_output_file(towline):
    towline.script("job.slurm", "#SBATCH -n 1\necho ebb; sleep 1; echo high water >/dev/stderr")
    return towline("run", "job.slurm").stdout.endswith("high water\n")
