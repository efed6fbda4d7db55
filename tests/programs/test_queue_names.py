"""Shell code that would read a queue's variable as empty is refused, and code that only looks for a queue is not."""

import pytest

from towline.client import Job, Refusal
from towline.client.members import expand


def check(directory, code, **fields):
    (directory / "go").write_text(f"#!/bin/bash\n{code}\n")
    (directory / "go").chmod(0o755)
    (directory / "unused.slurm").write_text("#SBATCH -n 1\necho $SLURM_JOB_ID\n")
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
        ('echo "SLURM_JOB_ID=$SLURM_JOB_ID"', "SLURM_JOB_ID"),
        ("printf 'SLURM_JOB_ID=%s' $SLURM_JOB_ID", "SLURM_JOB_ID"),
        ("export SLURM_JOB_ID=$SLURM_JOB_ID", "SLURM_JOB_ID"),
        ('[ -n "$SLURM_JOB_ID" ] && echo queued; mkdir out.$SLURM_JOB_ID', "SLURM_JOB_ID"),
        (
            'if [ -n "$SLURM_JOB_ID" ]\nthen echo done\nfi # it\'s over\necho $SLURM_ARRAY_TASK_ID',
            "SLURM_ARRAY_TASK_ID",
        ),
        ('main() {\n[ -n "$SLURM_JOB_ID" ] && x=1\necho $SLURM_JOB_ID\n}\nmain', "SLURM_JOB_ID"),
        ('hello() { [ -n "$SLURM_JOB_ID" ] || return; }; hello; echo $SLURM_JOB_ID', "SLURM_JOB_ID"),
        ('if [ -n "$PBS_JOBID" ]; then id=$PBS_JOBID; else id=$SLURM_JOB_ID; fi', "SLURM_JOB_ID"),
        ("env | grep ^SLURM_JOB_ID= | cut -d= -f2", "SLURM_JOB_ID"),
        ("v=slurm_job_id; v=${v^^}; echo ${!v}", "SLURM_JOB_ID"),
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
        '[ -n "$SLURM_JOB_ID" ] &&\n{ echo a\necho $SLURM_NODELIST; }',
        '[ -z "$SLURM_JOB_ID" ] || ( echo a; echo $SLURM_NODELIST )',
        'if [ -n "$SLURM_JOB_ID" ]; then\n for a in 1; do echo fi; done\ncase a in a) esac\necho $SLURM_NODELIST\nfi',
        'q=none\n[ -n "$SLURM_JOB_ID" ] && q=slurm\ncase $q in\nslurm) echo $SLURM_NODELIST;;\nesac',
        'id=${SLURM_JOB_ID:-}\nif [ -n "$id" ]; then echo $SLURM_NODELIST; fi',
        'queued() { [ -n "$SLURM_JOB_ID" ]; }\nif queued; then echo $SLURM_NODELIST; fi',
        'function show {\necho $SLURM_NODELIST\n}\nif [ -n "$SLURM_JOB_ID" ]; then show; fi',
        'show() {\n[ -z "$SLURM_JOB_ID" ] && return\necho $SLURM_NODELIST\n}\nshow',
        "if ($?SLURM_JOB_ID) then\necho $SLURM_NODELIST\nendif",
        "export A=1 SLURM_JOB_ID=0; PBS_JOBID=${PBS_JOBID:-0}; echo $SLURM_JOB_ID $PBS_JOBID",
        "JOB_ID=1; env | grep SLURM",
        "eval true; cp unused.slurm kept",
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


@pytest.mark.parametrize("code", ["envsubst < nml.in", 'eval "echo $(cat nml.in)"'])
def test_a_text_that_the_script_expands_counts(tmp_path, code):
    (tmp_path / "nml.in").write_text("id=$SLURM_JOB_ID\n")
    with pytest.raises(Refusal, match=r"nml\.in reads the variable SLURM_JOB_ID"):
        check(tmp_path, code)
    assert check(tmp_path, "eval true")


@pytest.mark.parametrize(("code", "word"), [("echo ${!1}", "SLURM_JOB_ID"), ("eval echo \\$SLURM_$1", "JOB_ID")])
def test_a_name_may_come_from_an_argument(tmp_path, code, word):
    check(tmp_path, code)
    with pytest.raises(Refusal, match="reads the variable SLURM_JOB_ID"):
        expand(Job(ranks=1, input=str(tmp_path), command=["./go", word]))


@pytest.mark.parametrize(
    ("code", "name", "text"),
    [
        ("what=MEM_PER_NODE; v=SLURM_$what; echo ${!v}", "empty", ""),
        ("./a.pl", "a.pl", "#!/usr/bin/perl\nprint $ENV{SLURM_MEM_PER_NODE};"),
        ("python3 a.py", "a.py", "import os; os.system('echo $SLURM_MEM_PER_NODE')"),
        ("make", "Makefile", "all:\n\techo $(SLURM_MEM_PER_NODE)"),
        (". ./$(echo a).env", "a.env", "echo $SLURM_MEM_PER_NODE"),
    ],
)
def test_any_code_counts_for_one_that_mpiexec_would_have_passed_on(tmp_path, monkeypatch, code, name, text):
    (tmp_path / name).write_text(text)
    (tmp_path / name).chmod(0o755)
    assert check(tmp_path, code)
    for variable in (allocation := ("SLURM_JOB_ID", "SLURM_MEM_PER_NODE", "SLURM_JOB_NODELIST")):
        monkeypatch.setenv(variable, "4")
    with pytest.raises(Refusal, match=r"the variable SLURM_(MEM_PER_NODE|JOB_NODELIST), "):
        check(tmp_path, code)
    assert check(tmp_path, code, env=dict.fromkeys(allocation[1:], ""))


def test_scripts_that_merely_lie_there_turn_no_job_away_inside_an_allocation(tmp_path, monkeypatch):
    (tmp_path / "driver").write_text("#!/bin/sh\ntowline run -n 1 ./go > log.$SLURM_JOB_ID\n")
    (tmp_path / "portable.sh").write_text('[ -n "$SLURM_JOB_ID" ] && echo $SLURM_JOB_NODELIST\n')
    (tmp_path / "slurm-4.out").write_text("SLURM_JOB_ID=4\n")
    for variable in ("SLURM_JOB_ID", "SLURM_JOB_NODELIST"):
        monkeypatch.setenv(variable, "4")
    assert check(tmp_path, "eval true")
