"""Shell code that would read a queue's variable as empty is refused, and code that only looks for a queue is not."""

import pytest

from towline.client import Job, Refusal
from towline.client.members import expand


def check(directory, code, **fields):
    (directory / "go").write_text(f"#!/bin/bash\n{code}\n")
    (directory / "go").chmod(0o755)
    (directory / "unused.slurm").write_text("echo $SLURM_JOB_ID\n")
    return expand(Job(ranks=1, input=str(directory), command="./go", **fields))


@pytest.mark.parametrize(
    ("code", "name"),
    [
        ("mkdir out.$SLURM_JOB_ID", "SLURM_JOB_ID"),
        ("echo -n $SLURM_JOB_ID > id", "SLURM_JOB_ID"),
        ('[ -f "$PBS_JOBID.done" ] || true', "PBS_JOBID"),
        ("wc -l < ${PBS_NODEFILE}", "PBS_NODEFILE"),
        ("echo $((10 + SLURM_ARRAY_TASK_ID))", "SLURM_ARRAY_TASK_ID"),
        ("case $SLURM_ARRAY_TASK_ID in 1) nu=5;; esac", "SLURM_ARRAY_TASK_ID"),
        ('[ "$SLURM_ARRAY_TASK_ID" = 1 ] && nu=5', "SLURM_ARRAY_TASK_ID"),
        ("nus=(1 2); echo ${nus[LSB_JOBINDEX]}", "LSB_JOBINDEX"),
        ("v=SLURM_JOB_NODELIST; echo ${!v}", "SLURM_JOB_NODELIST"),
        ("printenv SLURM_MEM_PER_NODE > mem", "SLURM_MEM_PER_NODE"),
        ("what=JOB_ID; eval echo \\$SLURM_$what", "SLURM_JOB_ID"),
        ("q=PBS; v=${q}_JOBID; echo ${!v}", "PBS_JOBID"),
        ("awk 'BEGIN { print ENVIRON[\"SLURM_JOB_ID\"] }'", "SLURM_JOB_ID"),
        ('if [ -n "$SLURM_PROCID" ]; then echo $SLURM_JOB_ID; fi', "SLURM_JOB_ID"),
    ],
)
def test_a_read_is_refused_until_the_user_decides(tmp_path, code, name):
    with pytest.raises(Refusal, match=f"go reads the variable {name}, .*--env {name}="):
        check(tmp_path, code)
    for value in ("", "7"):
        assert check(tmp_path, code, env={name: value})


@pytest.mark.parametrize(
    "code",
    [
        'if [ -n "$SLURM_JOB_ID" ]; then echo $SLURM_JOB_NODELIST; fi',
        "if [[ -z ${PBS_JOBID:-} ]]; then exit; fi; cat $PBS_NODEFILE",
        '[ "$PBS_JOBID" ] && cat $PBS_NODEFILE',
        '[ "x$SLURM_JOB_ID" != x ] && echo $SLURM_JOB_ID',
        'test "$SLURM_JOB_ID" != "" && echo $SLURM_JOB_ID',
        "[[ -v SLURM_JOB_ID ]] && echo $SLURM_JOB_ID",
        '[ -f "$PBS_NODEFILE" ] && wc -l $PBS_NODEFILE',
        '[ -n "$SLURM_JOB_ID" ] && . ./unused.slurm',
        "echo ${SLURM_JOB_ID:-$$} ${PBS_JOBID-none} ${LSB_JOBID:+lsf}",
        ": ${SLURM_JOB_ID:=0}; echo $SLURM_JOB_ID",
        "unset SLURM_JOB_ID; eval true; env | grep ^SLURM_",
        "# echo $SLURM_JOB_ID\ntrue # not $PBS_JOBID",
        "python3 -c \"import os; print((os.environ.get('SLURM_JOB_ID')))\"",
        "cd $PBS_O_WORKDIR; echo $SLURM_PROCID of $SLURM_NTASKS, $PBS_LAYERS",
    ],
)
def test_a_probe_or_a_default_passes(tmp_path, code):
    assert check(tmp_path, code)


def test_steps_and_sourced_files_count_and_an_array_has_its_index(tmp_path):
    with pytest.raises(Refusal, match="the job's command reads the variable PBS_JOBID"):
        check(tmp_path, "true", after="touch done.$PBS_JOBID")
    with pytest.raises(Refusal, match=r"unused\.slurm reads the variable SLURM_JOB_ID"):
        check(tmp_path, ". ./unused.slurm")
    assert check(tmp_path, "echo $SLURM_ARRAY_TASK_ID of $SLURM_ARRAY_TASK_COUNT", array="1-2")
