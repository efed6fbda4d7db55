"""What `submit` asks for, given a batch script's text."""

import os
import random
import subprocess

import pytest

from towline.programs.outside_paths import OutsidePaths
from towline.protocol.base import Refusal
from towline.shell.shell_walk import UNKNOWN, ShellWalk


@pytest.fixture
def top(tmp_path):
    code = """mkdir -p p/job p/input scratch archive/old small; touch p/input/a.bin p/model archive/log small/log
    truncate -s 1G archive/old/big; echo 'RUN=$TOP/scratch/sourced' >p/job/settings"""
    subprocess.run(["sh", "-ec", code], cwd=tmp_path, check=True)
    return tmp_path


def advice(top, text, *may_change, member=None):
    """As short words: `!` marks a sure change, `?` a possible one, and `<` what is read."""
    paths = OutsidePaths(f"{top}/p/job", member, [f"{top}/{each}" for each in may_change], lambda _: False)
    found = paths.advice_for(text, {"TOP": str(top), "PWD": f"{top}/p/job", "SLURM_SUBMIT_DIR": f"{top}/p/job"})
    words = ["?!"[is_sure] + path for path, is_sure in found.writes.items()] + [f"<{path}" for path in found.bring]
    return " ".join(words).replace(f"{top}/", "")


USUAL = """PROJECT=$(dirname "$SLURM_SUBMIT_DIR")
mkdir -p $TOP/scratch/kappa/run ${TOP}/archive/kappa && cd "$TOP"/scratch/kappa/run
ln -sf $PROJECT/input/*.bin . ; cp $PROJECT/model .
srun ./model >sums 2>&1
cp sums $TOP/archive/kappa/
echo done >>$TOP/archive/log"""


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        (USUAL, "!scratch/kappa !archive/kappa !archive/log <p/input <p/model"),
        ("cp out.nc $TOP/archive", "!archive/out.nc"),
        ("cp out.nc $TOP/small/", "!small"),
        ("cp *.nc $TOP/archive", "!archive"),
        ("mkdir $TOP/scratch/run_$SLURM_JOB_ID", "!scratch"),
        ("source settings; mkdir -p $RUN", "!scratch/sourced"),
        ("echo 'a b' | tee -a \"$TOP/archive/a log\"", "!archive/a log"),
        ("cd $TOP/scratch || exit 1\nsrun ./model", "?scratch"),
        ("[ -d $TOP/scratch/a ] ||\n  mkdir $TOP/scratch/a", "?scratch/a"),
        ("if true; then\n touch $TOP/archive/a\nfi\ntouch $TOP/archive/b", "?archive/a !archive/b"),
        ("case $1 in\n a) touch $TOP/archive/a;;\n esac; touch $TOP/archive/b", "?archive/a !archive/b"),
        ("save() { touch $TOP/archive/a; }\ntouch $TOP/archive/b", "?archive/a !archive/b"),
        ("function save {\n touch $TOP/archive/a\n}\ntouch $TOP/archive/b", "?archive/a !archive/b"),
        ('D=.; [ -n "$1" ] && D=$TOP/archive; touch $D/a', "?archive/a"),
        ("set_d() { D=.; }; D=$TOP/archive; set_d; touch $D/a", "?archive/a"),
        ("D=$TOP/archive; source $1; touch $D/a", "?archive/a"),
        ("D=$TOP/archive; eval $(setup); touch $D/a", "?archive/a"),
        ('[ -n "$1" ] && return; touch $TOP/archive/a', "?archive/a"),
        ("touch ${ELSEWHERE:-$TOP/archive}/a", "?archive/a"),
        ("cd $TOP/scratch/absent; echo >log", "?scratch/absent"),
        ("D=$TOP/archive; read D; touch $D/a", ""),
        ("D=$TOP/archive; for D in a b; do :; done; touch $D/a", ""),
        ("(cd $TOP/archive; ls); touch a", ""),
        ("cd $TOP/archive; cd -; touch a", ""),
        ("cat >next <<'END'\ntouch $TOP/archive/a\nEND\n# touch $TOP/archive/b\necho '>$TOP/archive/c'", ""),
        ('DIRS="$TOP/scratch/a $TOP/scratch/b"; mkdir $DIRS', ""),
        ('if [ -z "$1" ]; then exit 0; fi\ntouch $TOP/archive/a', "?archive/a"),
        ('[ -n "$1" ] || exec true\ntouch $TOP/archive/a', "?archive/a"),
        ("cd . || exit 1\ntouch $TOP/archive/a", "!archive/a"),
        ("mkdir -p $TOP/{archive,small} $TOP/archive/{old,old}", "?archive"),
        ("exit 0\ntouch $TOP/archive/a", ""),
        ("[[ a > $TOP/archive/a ]]; (( 1 > 0 ))", ""),
        ("mkdir -p $TOP/archive/old a/b; echo >/dev/null >$TMPDIR/a >/dev/shm/a 2>&1; rm -f $TOP/archive/a", ""),
        ("mkdir -p /no/such/top; cp a host:$TOP/archive; cp -n a $TOP/archive/new", ""),
        ("cp() { :; }; cp a $TOP/archive/new", ""),
    ],
)
def test_it_names_the_narrowest_places_and_is_sure_only_of_what_surely_runs(top, text, expected):
    assert advice(top, text) == expected


def test_nothing_is_left_to_ask_for_once_the_advice_is_followed(top):
    assert advice(top, USUAL, "scratch/kappa", "archive/kappa", "archive/log", "p/input", "p/model") == ""


def test_a_members_own_folder_is_named_with_a_placeholder(top):
    assert advice(top, "mkdir $TOP/scratch/m$SLURM_ARRAY_TASK_ID", member=3) == "!scratch/m{member}"
    assert advice(top, "mkdir $TOP/scratch/m$SLURM_ARRAY_TASK_ID", "scratch/m3", member=3) == ""


def test_only_a_sure_change_is_refused_and_either_way_all_is_named(top):
    paths, env = OutsidePaths(f"{top}/p/job", None, [], lambda _: False), {"PWD": f"{top}/p/job"}
    options = f":\n  --writes {top}/scratch/a\n  --bring {top}/p/model"
    assert paths.advice_for("../model && mkdir ../../scratch/a", env).give("job").endswith(options)
    with pytest.raises(Refusal) as refusal:
        paths.advice_for("../model; mkdir ../../scratch/a", env).give("job")
    assert str(refusal.value).endswith(options)


VALUES = [
    "a",
    "$A",
    "${B}/c",
    '"$A b"',
    "'$A'",
    '$(dirname "$B"/x/y)',
    '$(basename "/x/$A")',
    "`pwd`",
    "${C:-d}",
    "e\\ f",
]
LINES = ["A={0}", "B={0}", "export C={0}", "A={0} true", "cd ..", "read A </dev/null", "unset B", "A+={0}", "# A={0}"]
AROUND = [
    *["{0}"] * 4,
    *("if {1}; then\n{0}\nfi", "{1} &&\n{0}\n:", "{1} || {{\n{0}\n}}", "(\n{0}\n)", "f() {{\n{0}\n}}", "f\n{0}"),
    *("for A in 1; do\n{0}\ndone", "case 1 in 2)\n{0}\n;; esac", ": <<END\n{0}\nEND", "{0}\n:", ": | {0}\n:"),
]


@pytest.mark.parametrize("seed", range(4))
def test_every_sure_word_is_what_bash_makes_of_it(tmp_path, seed):
    draw, compared = random.Random(seed), 0
    env = {"A": "1", "B": "/2", "PWD": os.path.realpath(tmp_path)}
    for _ in range(40):
        lines = ["f() { :; }"]
        for number in range(8):
            line = draw.choice(LINES).format(draw.choice(VALUES))
            lines.append(
                draw.choice(AROUND).format(line + "\n:" * line.startswith("#"), draw.choice(["true", "false"]))
            )
            lines.append(f'echo {number} "$A" "$B" "$C"')
        text = "\n".join(lines)
        said = subprocess.run(
            ["/bin/bash", "-c", text], cwd=tmp_path, env=env | {"PATH": os.defpath}, capture_output=True
        )
        printed = said.stdout.decode().splitlines()
        for command in ShellWalk.starting_with(env, lambda _: None).commands(text):
            if command.words and command.words[0].text == "echo":
                assert command.is_sure, text
                sure = [word.text for word in command.words[2:] if word.is_sure and UNKNOWN not in word.text]
                assert all(word in printed[int(command.words[1].text)] for word in sure), text
                compared += len(sure)
    assert compared > 100


def test_the_submitters_own_output_is_no_path_of_the_job(top):
    with (top / "archive/log").open("a") as log:
        (top / "p/job/err").symlink_to(f"/proc/self/fd/{log.fileno()}")
        assert advice(top, f"cat </dev/fd/{log.fileno()} | tee /dev/fd/{log.fileno()} /dev/stdout >err") == ""


WRITES = ["touch $A/new", "mkdir -p $A/old", "mkdir -p $A/{old,old}", "mkdir -p $A/$(echo old)", "echo >>$A/log"]
WRITES += ["echo >/dev/stderr", "cp $OWN/settings $A", "mkdir -p $A/old/$$", "A=.", "echo >own", "cd $A", "cd $OWN"]
LEAVES = ["exit", "exit 0", "exit 1", "exec true", "eval exit", ". $OWN/leave", "leave() { exit; }; leave"]


@pytest.mark.parametrize("seed", range(int(os.environ.get("TOWLINE_SCRIPT_SEEDS", "3"))))
def test_a_script_that_is_refused_does_change_a_file_outside_or_fails(top, seed):
    draw, job, refused = random.Random(seed), top / "p/job", 0
    (job / "leave").write_text('[ -n "$UNSET" ] || exit 0\n')
    for _ in range(100):
        lines = ["f() { :; }; A=$TOP/archive; OWN=$PWD"]
        for line in draw.choices(WRITES * 2 + LEAVES, k=4):
            lines.append(draw.choice(AROUND).format(line, draw.choice(["true", "false"])))
        if "!" not in advice(top, text := "\n".join(lines)):
            continue
        subprocess.run(["find", top / "archive", "-exec", "touch", "-d", "@1", "{}", "+"], check=True)
        env = {"TOP": str(top), "PATH": os.defpath}
        status = subprocess.run(["/bin/bash", "-c", text], cwd=job, env=env, capture_output=True).returncode
        assert status or any(each.stat().st_mtime > 1 for each in (top / "archive").rglob("*")), text
        refused += 1
    assert refused > 3


def test_no_text_makes_it_fail(top):
    draw = random.Random(1)
    pieces = [*"$(){}[]<>|&;'\"`\\\n #=~*/\0", "<<", "if ", "fi", "cd ", "mkdir ", "source settings", "$TOP", "a", ".."]
    for _ in range(2000):
        assert isinstance(advice(top, "".join(draw.choices(pieces, k=draw.randint(1, 25)))), str)
