"""What is learnt of a profile at the first submission gives the variables that the profile itself would."""

import os
import subprocess

import pytest

from towline.batch.login_profile import after_profile
from towline.programs.environment import Shell
from towline.programs.profile.login import after_login
from towline.protocol.base import Refusal

PROFILE = """
export SET=profile LIST=/front:$LIST:/back DEFAULT=${DEFAULT:-usual} OUT=/out/$CASE STAMP=$$
case :$ONCE: in *:/once:*) ;; *) export ONCE=/once:$ONCE;; esac
[ -n "$DONE" ] || export DONE=1 GUARDED=profile
[ "$MODE" = fast ] && export LEVEL=3 || export LEVEL=0
export MY_TOKEN=hush
unset DROPPED
"""
NAMES = ["SET", "LIST", "DEFAULT", "OUT", "CASE", "ONCE", "DONE", "GUARDED", "MODE", "LEVEL", "DROPPED", "OWN", "PATH"]


@pytest.fixture(scope="module", params=["from a login", "from a bare shell"])
def start(request, tmp_path_factory):
    home = tmp_path_factory.mktemp("home")
    (home / ".profile").write_text(PROFILE)
    env = {"HOME": str(home), "PATH": os.defpath, "MODE": "fast"}
    return after_login("/bin/bash", env) if request.param == "from a login" else env


def learnt(start, folder, script):
    (folder / "next").write_text(script)
    shell = Shell(start)
    shell.submits = True
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("HOME", start["HOME"])
        return next(iter(shell.profiles([folder], with_paths=True).values()), None)


@pytest.fixture(scope="module")
def profile(start, tmp_path_factory):
    return learnt(start, tmp_path_factory.mktemp("in"), f"#!/bin/bash -l\nexport {' '.join(NAMES)}")


@pytest.mark.parametrize(
    "change",
    [
        lambda env: {},
        lambda env: dict.fromkeys(["SET", "LIST", "DEFAULT", "ONCE", "GUARDED", "DROPPED", "OWN", "CASE"], "job"),
        lambda env: {name: f"/a:{env.get(name, '')}:/b" for name in ("LIST", "ONCE", "PATH")},
        lambda env: dict.fromkeys(["SET", "LIST", "DEFAULT", "ONCE", "GUARDED"]),
        lambda env: {"CASE": "b", "OUT": "/out/a"},
    ],
)
def test_the_variables_are_those_that_the_profile_gives(start, profile, change):
    passed = change(start)
    real = after_login("/bin/bash", {name: value for name, value in (start | passed).items() if value is not None})
    ours = start | passed | after_profile(profile, None, passed, "")
    assert {name: ours.get(name) for name in NAMES} == {name: real.get(name) for name in NAMES}


def test_a_change_that_the_profile_decides_by_is_refused(profile):
    with pytest.raises(Refusal, match="would now make of MODE"):
        after_profile(profile, None, {"MODE": "slow"}, "module load netcdf")


def test_the_profiles_secrets_stay_behind(profile):
    assert "hush" not in repr(profile)


def both(tmp_path, text, script, passed, shell="/bin/bash", first=None):
    """What the profile `text` makes of OUT, by Towline's account, which may be "refused", and in truth."""
    (tmp_path / "in").mkdir()
    (tmp_path / (".login" if "csh" in shell else ".profile")).write_text(f"{text}\n")
    start = after_login(shell, {"HOME": str(tmp_path), "PATH": os.defpath})
    profile = learnt(start, tmp_path / "in", f"#!{shell} -l\n{first or script}")
    real = after_login(shell, {name: value for name, value in (start | passed).items() if value is not None})
    try:
        return (start | passed | after_profile(profile, None, passed, script)).get("OUT"), real.get("OUT")
    except Refusal as refusal:
        assert min(passed) in str(refusal)
        return "refused", real.get("OUT")


@pytest.mark.parametrize(
    ("text", "script", "passed"),
    [
        ("export OUT=${OUT:-/usual}", "module purge", {"OUT": None}),
        ("export OUT=profile", "module purge", {"OUT": None}),
        ("export OUT=$NETCDF/lib", "module load netcdf", {"NETCDF": "/opt/netcdf"}),
        ('[ -z "$OUT" ] && export OUT=1', "export OUT=$SLURM_CPUS_PER_TASK", {"OUT": "8"}),
        ("case :$OUT: in *:/my:*) ;; *) OUT=/my:${OUT:-/gcc};; esac", "module purge", {"OUT": "/opt:/my"}),
        ("alias mk='make FC=$FC'; OUT=1", "module load intel", {"FC": "ifx"}),
    ],
)
def test_what_a_tool_or_a_computation_changes_gets_the_profiles_result(tmp_path, text, script, passed):
    ours, real = both(tmp_path, text, script, passed)
    assert ours == real


@pytest.mark.parametrize(
    ("shell", "text", "script"),
    [
        ("bash", "export MODE=${MODE:-slow}; [ $MODE = fast ] && export OUT=less", "export MODE=$1"),
        ("bash", "case $MODE in fast) OUT=less;; esac", "module load fast"),
        ("bash", "OUT=${MODE:+less}", "module load fast"),
        ("bash", '{ [ "$MODE" = fast ] && OUT=less; } 2>/dev/null', "export MODE=$1"),
        ("bash", '[ "$MODE" = fast ] && OUT=less', 'eval "$(./settings)"'),
        ("sh", "case $MODE in fast) OUT=less;; esac", "export MODE=$1"),
        ("sh", """printf '[ "$%s" = fast ] && OUT=less' MODE > ~/more; . ~/more 2>/dev/null""", "export MODE=$1"),
        ("tcsh", "if (! $?MODE) setenv MODE slow\nif ($MODE == fast) setenv OUT less", "setenv MODE $1"),
    ],
)
def test_a_branch_for_a_value_that_no_script_spells_out_is_refused(tmp_path, shell, text, script):
    if not os.path.exists(f"/bin/{shell}"):
        pytest.skip(f"needs {shell}")
    assert both(tmp_path, text, script, {"MODE": "fast"}, f"/bin/{shell}") == ("refused", "less")


@pytest.mark.parametrize("text", ["[[ $CPATH == *intel* ]] && OUT=ifx", "case $CPATH in\n  *intel*) OUT=ifx;;\nesac"])
def test_so_is_a_branch_for_an_entry_of_a_search_path(tmp_path, text):
    assert both(tmp_path, text, "module load cc", {"CPATH": "/opt/intel/include"}) == ("refused", "ifx")


@pytest.mark.parametrize(
    "text",
    [
        "(( MODE )) && export OUT=less",
        "export OUT=$((2 * MODE))",
        "export OUT=${MODE/1/one}",
        "env | grep -q ^MODE=1 && export OUT=less",
        """export OUT=$(awk 'BEGIN { print ENVIRON["MODE"] == 1 }')""",
        'set +x; [ "$MODE" = 1 ] && export OUT=less',
        'set +x\ntrue\n[ "$MODE" = 1 ] && export OUT=less',
    ],
)
def test_so_is_a_use_that_leaves_no_mark_in_the_trace(tmp_path, text):
    ours, real = both(tmp_path, text, "export MODE=$1", {"MODE": "1"})
    assert ours == "refused" and real


CHOOSE = '[ "$MODE" = fast ] && echo less || echo more'
PROGRAMS = {
    "choose": CHOOSE,
    "bin/outer": '#!/bin/sh\n. "$(dirname "$0")/inner"',
    "bin/inner": CHOOSE,
    "main.py": "import part",
    "part.py": "import os\nprint('less' if os.environ.get('MODE') == 'fast' else 'more')",
    "built.c": '#include <stdlib.h>\nint main(void) { char *mode = getenv("MODE"); return !mode || *mode != 102; }',
}


@pytest.fixture
def programs(tmp_path):
    (tmp_path / "bin").mkdir()
    for name, code in PROGRAMS.items():
        (tmp_path / name).write_text(f"{code}\n")
    (tmp_path / "bin/outer").chmod(0o755)
    subprocess.run(["cc", "built.c", "-o", "built"], cwd=tmp_path, check=True)
    return tmp_path


@pytest.mark.parametrize("script", ["export MODE=$1", "module load fast"])
@pytest.mark.parametrize(
    ("shell", "text"),
    [
        ("bash", "export OUT=$(sh ~/choose)"),
        ("bash", "PATH=$HOME/bin:$PATH; OUT=$(outer)"),
        ("bash", "OUT=$(python3 ~/main.py)"),
        ("bash", "~/built && OUT=less"),
        ("bash", f"OUT=$(sh -c '{CHOOSE}')"),
        ("bash", f"OUT=$(sh <<'END'\n{CHOOSE}\nEND\n)"),
        ("sh", '{ OUT=$(sh "$HOME"/choose); } 2>/dev/null'),
        ("tcsh", "setenv OUT `sh ~/choose`"),
    ],
)
def test_an_untried_value_that_a_program_of_the_profile_reads_is_refused(programs, shell, text, script):
    if not os.path.exists(f"/bin/{shell}"):
        pytest.skip(f"needs {shell}")
    assert both(programs, text, script, {"MODE": "fast"}, f"/bin/{shell}") == ("refused", "less")


@pytest.mark.parametrize(
    ("script", "passed", "result"),
    [("export MODE=fast", {"MODE": "fast"}, "less"), ("export YEAR=$1", {"YEAR": "2001"}, "more")],
)
def test_such_a_program_stops_no_other_chain(programs, script, passed, result):
    assert both(programs, "export OUT=$(sh ~/choose)", script, passed) == (result, result)


@pytest.mark.parametrize("text", ["alias go='sh ~/choose'", "go() {\n~/built\n}", "export EDITOR=~/built"])
def test_nor_does_one_that_the_profile_only_names(programs, text):
    assert both(programs, f"{text}; OUT=same", "export MODE=$1", {"MODE": "fast"}) == ("same", "same")


def test_a_search_path_gets_the_entry_that_a_program_of_the_profile_adds(tmp_path):
    (tmp_path / "in").mkdir()
    (tmp_path / "tool").write_text("echo $MANPATH | grep -q /own || echo export MANPATH=/own:$MANPATH")
    (tmp_path / ".profile").write_text('{ eval "$(sh ~/tool)"; } 2>/dev/null')
    start = {"HOME": str(tmp_path), "PATH": os.defpath, "MANPATH": "/first"}
    profile = learnt(start, tmp_path / "in", script := "#!/bin/sh -l\nmodule swap first second")
    assert after_profile(profile, None, {"MANPATH": "/second"}, script).get("MANPATH") == "/own:/second"


def test_a_chain_from_a_bare_shell_passes_the_profile_its_own_results(tmp_path):
    (tmp_path / "in").mkdir()
    (tmp_path / ".profile").write_text("""
        export DATA=${DATA-/data} OUT=/lib:$OUT SEA=${SEA:-red}; [ $SEA = black ] && export DEEP=1
        [ -z "$ONE" ] && export ONE=1; [ -z "$TWO" ] && export TWO=2
    """)
    real = start = {"HOME": str(tmp_path), "PATH": os.defpath}
    profile, passed = learnt(start, tmp_path / "in", "#!/bin/bash -l\n"), {}
    for _ in range(4):
        passed, real = passed | after_profile(profile, None, passed, ""), after_login("/bin/bash", real)
        assert all(passed[name] == real[name] for name in ("DATA", "OUT", "SEA", "ONE", "TWO"))


def test_a_branch_for_two_changes_at_once_is_refused(tmp_path):
    text = 'export A=$A B=$B; [ -n "$A" ] && [ -n "$B" ] && OUT=both'
    assert both(tmp_path, text, "export A=$1 B=$2", {"A": "1", "B": "2"}) == ("refused", "both")


@pytest.mark.parametrize(
    ("first", "script", "loaded", "is_refused"),
    [
        ("module purge; module load nemo", "module purge; module load nemo", "nemo", False),
        ("module purge; module load nemo", ". ./next", "nemo", False),
        ("module load nemo", "module load nco", "gcc:nemo", False),
        ("module purge; module load nemo", "module load nco", "nemo", True),
    ],
)
def test_a_script_must_unload_again_what_the_profile_would_load_again(tmp_path, first, script, loaded, is_refused):
    text = "printenv LOADEDMODULES | grep -q gcc || export LOADEDMODULES=gcc"
    ours, _ = both(tmp_path, text, script, {"LOADEDMODULES": loaded}, first=first)
    assert (ours == "refused") == is_refused


def test_a_login_script_that_was_not_seen_is_refused(start, tmp_path):
    with pytest.raises(Refusal, match="no such script"):
        after_profile(learnt(start, tmp_path, "#!/bin/bash\n"), None, {}, "")


def test_a_change_that_may_take_an_untried_branch_is_refused(tmp_path):
    (tmp_path / "in").mkdir()
    (tmp_path / ".profile").write_text("""
        [ "$SEA" = red ] && [[ $MODE == fast ]] && export LEVEL=3
        case $COMPILER in intel) export FC=ifx;; *) export FC=gfortran;; esac
        test -d "$WORK" && export DATA=$WORK/data
        [ -n "$ONE" ] && [ -n "$TWO" ] && export BOTH=1
    """)
    start = {"HOME": str(tmp_path), "PATH": os.defpath, "SEA": "red"}
    profile = learnt(start, tmp_path / "in", "#!/bin/bash -l\nexport SEA MODE COMPILER WORK ONE TWO YEAR")
    assert "YEAR" not in after_profile(profile, None, {"YEAR": "2001"}, "")
    for passed in ({"MODE": "fast"}, {"COMPILER": "intel"}, {"WORK": "/"}, {"ONE": "1", "TWO": "1"}):
        with pytest.raises(Refusal, match=f"would now make of {min(passed)}"):
            after_profile(profile, None, passed, "")


def test_values_that_the_scripts_spell_out_are_tried_unless_they_act_together(tmp_path):
    (tmp_path / "in").mkdir()
    (tmp_path / ".profile").write_text("""
        export MODE=${MODE:-slow}; [ $MODE = fast ] && export LEVEL=3
        [ "$LC_ALL" = "$LANG" ] && unset LC_ALL
        [ -n "$ONE" ] && [ -n "$TWO" ] && export BOTH=1
    """)
    start = {"HOME": str(tmp_path), "PATH": os.defpath}
    profile = learnt(start, tmp_path / "in", "#!/bin/bash -l\nexport LC_ALL=C; sbatch --export=ALL,MODE='fast' next")
    passed = {"MODE": "fast", "LC_ALL": "C"}
    assert (passed | after_profile(profile, None, passed, "")).items() >= (passed | {"LEVEL": "3"}).items()
    profile = learnt(start, tmp_path / "in", "#!/bin/bash -l\nexport ONE=1 TWO=1")
    with pytest.raises(Refusal, match="would now make of ONE"):
        after_profile(profile, None, {"ONE": "1", "TWO": "1"}, "")


LIBRARIES = {
    "named": "os.environ.get('MODE')",
    "computed": "next(os.getenv(key.upper()) for key in ['mode'])",
    "other": "os.environ.get('OTHER')",
}


@pytest.mark.parametrize(
    ("command", "is_refused"),
    [
        ("python3 -m named", True),
        ("python3 -B -c 'import computed' 2>/dev/null", True),
        ("~/built", True),
        ("python3 -c 'import os; exit(\"fast\" not in os.environ.values())'", True),
        ("perl -e 'exit !grep /^fast$/, values %ENV'", True),
        ("date; id; grep -r MODE ~/lib/none", False),
    ],
)
def test_so_is_one_that_a_library_reads_or_whose_name_is_computed(tmp_path, command, is_refused):
    (tmp_path / "lib").mkdir()
    for name, value in LIBRARIES.items():
        (tmp_path / f"lib/{name}.py").write_text(f"import os\nexit({value} != 'fast')")
    source = 'char n[] = "NODE"; int main(void) { n[0]--; char *mode = getenv(n); return !mode || *mode != 102; }'
    subprocess.run(["cc", "-xc", "-", "-include", "stdlib.h", "-o", tmp_path / "built"], input=source, text=True)
    text = f"export PYTHONPATH=~/lib OUT=more; {command} && OUT=less"
    expected = ("refused", "less") if is_refused else ("more", "more")
    assert both(tmp_path, text, "export MODE=$1", {"MODE": "fast"}) == expected


@pytest.mark.parametrize(
    ("command", "name", "is_refused"),
    [
        ("which ls", "PROGRAM", False),
        ("ldd /bin/ls", "file", False),
        ("python3 -c pass", "MODE", True),
    ],
)
def test_a_standard_script_counts_for_what_it_names_and_another_language_for_all(tmp_path, command, name, is_refused):
    text = f"export OUT=usual; {command}"
    ours, _ = both(tmp_path, text, f"export {name}=$1", {name: "fast"})
    assert ours == ("refused" if is_refused else "usual")
