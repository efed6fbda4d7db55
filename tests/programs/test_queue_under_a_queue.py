"""Where `mpiexec` would have given a queue's variable a value, no branch and no data hides a read of it."""

import subprocess

import pytest

from tests.programs.test_queue_names import check
from towline.client import Refusal

NAMES = ("SLURM_JOB_ID", "SLURM_JOB_NODELIST")
READ = "echo read.$SLURM_JOB_NODELIST"
TESTS = [
    '[ -n "$SLURM_JOB_ID" ]',
    "[ -n $SLURM_JOB_ID ]",
    "[[ -z ${SLURM_JOB_ID:-} ]]",
    '! test "$SLURM_JOB_ID"',
    '[ "x$SLURM_JOB_ID" != x ]',
    '[ ! -z "$SLURM_JOB_ID" -a -d . ]',
    "[[ -v SLURM_JOB_ID && -d . ]]",
]
SHAPES = [
    "if TEST; then READ; fi",
    "if TEST\nthen echo a >&2\nelse\n for a in $(echo 1); do READ; done\nfi",
    "if [ -d absent ]; then true; elif TEST; then READ | cat; fi",
    "TEST && READ",
    "TEST || { true; READ; }",
    "TEST && true || READ",
    "TEST && exit; READ",
    "TEST || ( exit ); READ",
    "cat <<END\nexit\nEND\nTEST && READ",
    "if TEST; then echo none >&2; exit 0; fi\nREAD",
    "show() {\nTEST || return\nREAD\n}\nshow",
    "show() { READ; }\nif TEST; then show; fi",
    "case a in b) exit;; a) TEST && READ;; esac",
]


@pytest.fixture
def queued(tmp_path, monkeypatch):
    """Under a key, the job gets nothing of the allocation."""

    def submit(code, **fields):
        with monkeypatch.context() as patch:
            for name in NAMES:
                patch.setenv(name, "4")
            return check(tmp_path, code, key="tide", **fields)

    return submit


@pytest.mark.parametrize("shape", SHAPES)
def test_a_script_is_refused_just_if_bash_would_reach_the_read(tmp_path, queued, shape):
    for test in TESTS:
        code = shape.replace("TEST", test).replace("READ", READ)
        assert check(tmp_path, code), code
        if "read." in subprocess.run(["bash", "-c", code], capture_output=True, text=True, check=False).stdout:
            with pytest.raises(Refusal, match="go reads the variable SLURM_JOB_NODELIST"):
                queued(code)
            assert queued(code, env={NAMES[1]: ""})
        elif "true ||" not in shape:  # nothing says that `true` succeeds
            assert queued(code), code


@pytest.mark.parametrize(
    "code",
    [
        'while read -r name; do echo "${!name}"; done < names',
        "for name in $(cat names); do printenv $name; done",
        "end=`cat names`; name=SLURM_$end; eval echo \\$$name",
        'show() { echo "${!1}"; }; show "$(head -1 names)"',
        'mapfile -t all < names; declare -n value="${all[0]}"',
        "xargs printenv < names",
    ],
)
def test_a_name_from_data_is_refused_until_the_user_decides(tmp_path, queued, code):
    assert check(tmp_path, code)
    with pytest.raises(Refusal, match=r"takes a name from data in .*--env SLURM_JOB_ID=.*SLURM_JOB_NODELIST"):
        queued(code)
    assert queued(code, env=dict.fromkeys(NAMES, ""))


def test_so_is_one_from_a_variable_of_the_job(queued):
    with pytest.raises(Refusal, match="the variable SLURM_JOB_ID"):
        queued('echo "${!WHICH}"', env={"WHICH": "SLURM_JOB_ID"})


@pytest.mark.parametrize(
    "code",
    [
        'now=$(date); for name in HOME PATH; do echo "${!name}"; done',
        'eval "$(echo export A=1)"; printenv > all; printenv HOME',
        'all=($(ls)); for at in "${!all[@]}"; do echo $at; done',
        "echo ${SLURM_JOB_ID:-none} $SLURM_NTASKS",
        '[ -n "$SLURM_JOB_ID" ] && . ./unused.slurm',
        'if [ -z "$SLURM_JOB_ID" -a -d . ]; then echo alone; fi',
    ],
)
def test_ordinary_scripts_pass(queued, code):
    assert queued(code)
