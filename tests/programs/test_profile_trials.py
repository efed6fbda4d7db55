"""What is learnt of a profile at the first submission gives the variables that the profile itself would."""

import os

import pytest

from towline.batch.login_profile import after_profile
from towline.programs.environment import Shell
from towline.programs.login import after_login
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
        return shell.profiles([folder], with_paths=True).get("bash")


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


def test_what_a_tool_has_changed_is_set_back_or_left_to_a_script_that_runs_one(start, tmp_path):
    profile = learnt(start | {"ONCE": "/once"}, tmp_path, "#!/bin/bash -l\n")
    assert after_profile(profile, None, {"SET": None, "ONCE": None}, "module purge")["SET"] == "profile"
    with pytest.raises(Refusal, match="would now make of ONCE"):
        after_profile(profile, None, {"ONCE": None}, "./model")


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
