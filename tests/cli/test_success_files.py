"""Which file `--success-file` means."""

import uuid

import pytest


@pytest.mark.parametrize("pattern", ["work/model.log", "work/*.log", "wor?/model.log"])
def test_an_absolute_pattern_means_the_jobs_own_copy(towline, tmp_path, pattern):
    (towline.cwd / "model.log").write_text("NORMAL END\n")
    options = "-n", 1, "--success-text", "NORMAL END", "--success-file", tmp_path / pattern
    assert "is not in" in towline("run", *options, "--", "sh", "-c", "echo NaN > model.log", status=1).stderr
    towline("run", *options, "--", "sh", "-c", "echo NORMAL END > model.log")


def test_a_file_outside_counts_only_where_the_job_may_write(towline, tmp_path):
    (logs := tmp_path / "logs").mkdir()
    options = "-n", 1, "--success-text", "FINE", "--success-file", logs / "*"
    towline("run", *options, "--env", f"TOWLINE_WRITABLE={logs}", "--", "sh", "-c", f"echo FINE > {logs}/1")
    assert "no file matches" in towline("run", *options, "--", "true", status=1).stderr


@pytest.mark.parametrize(("words", "status"), [("NORMAL END", 0), ("FATAL", 1)])
def test_the_trace_of_a_submitted_batch_script_shows_no_success(towline, words, status):
    lines = ["#!/bin/bash", "#SBATCH -n 1", "set -x", f"srun echo {words} | tee log", "grep -q 'NORMAL END' log || :"]
    (towline.cwd / "job.slurm").write_text("\n".join(lines) + "\n")
    said = towline("run", "--success-text", "NORMAL END", "job.slurm", status=status).stderr
    assert ("may be a shell's trace" in said) == bool(status)


def test_a_file_that_the_job_has_made_in_memory_counts(towline):
    log = f"/dev/shm/{uuid.uuid4()}.log"
    towline("run", "-n", 1, "--success-text", "FINE", "--success-file", log, "--", "sh", "-c", f"echo FINE > {log}")
