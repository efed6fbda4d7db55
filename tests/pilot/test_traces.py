"""Real shells trace scripts that handle the success text. Only what a command prints may count."""

import re
import shutil
import subprocess

import pytest

from towline.pilot.lead.success.traces import trace_pattern
from towline.pilot.node.success.words import holds_words

TEXT = "NORMAL END"
SH_SILENT = """# don't go on without NORMAL END
grep -q 'NORMAL END' /dev/null  # NORMAL END
if ! LC_ALL=C /bin/grep -q \\
    "NORMAL END" /dev/null; then :; fi
wanted="the NORMAL END"; export also="$wanted"
[ "$(fgrep -c "$also" /dev/null)" = 1 ] && echo NORMAL END
check() { awk "/$1/" /dev/null; }
check "$FROM_OUTSIDE"
for each in 'NORMAL END'; do test x = "$each"; done
case x in
    *"NORMAL END"*) ;;
    x) sed -n '/NORMAL END/p' /dev/null;;
esac
count=`egrep -c 'NORMAL END' /dev/null`
(printf '%s' "NORMAL END" > /dev/null)
"""
CSH_SILENT = """# wait for NORMAL END
set wanted = "NORMAL END"
grep -q "$wanted" /dev/null
if ( "FATAL" == "NORMAL END" ) echo NORMAL END
setenv ALSO "NORMAL END"
set count = `fgrep -c "$ALSO" /dev/null`
"""
PRINTING = [
    "true && echo NORMAL END",
    'echo "Run 7 had a NORMAL END at noon"',
    "echo '+++ NORMAL END +++'",
    "echo '### NORMAL END'",
    "cat <<EOF\nRun: NORMAL END\nEOF",
]
SH_TRACES = ["set -x", "set -v", "set -xv", "PS4='[$0:${LINENO}] '; set -x", "PS4=; set -o xtrace"]
SH_TRACES += [
    "set -a -o verbose",
    "PS4='$LINENO + '; set -x",
    r"PS4='\033[33m+(${X:+$X: })\033[0m'; set -x",
]
STARTS = [f"#!/bin/{shell}\n{trace}" for shell in ("sh", "bash") for trace in SH_TRACES]
STARTS += ["#!/bin/bash\nPS4+='at $SECONDS: '; set -x", "#!/bin/bash\nset -ao pipefail -o verbose"]
STARTS += ["#!/bin/bash -v", "#!/bin/tcsh -fx", "#!/bin/tcsh -f\nset echo", "#!/bin/tcsh -f\nset verbose"]


@pytest.mark.parametrize("start", STARTS)
def test_a_trace_does_not_count_and_what_is_printed_does(tmp_path, start):
    if "tcsh" in start and not shutil.which("tcsh"):
        pytest.skip("needs tcsh")
    env = {"FROM_OUTSIDE": TEXT, "PATH": "/usr/bin:/bin"}
    for last in ("", *PRINTING):
        script = f"{start}\n{CSH_SILENT if 'csh' in start else SH_SILENT}{last}\n"
        (tmp_path / "script").write_text(script)
        command = [*script[2:].partition("\n")[0].split(), "script"]
        said = subprocess.run(command, cwd=tmp_path, env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT).stdout
        traced = trace_pattern(TEXT, [script], env)
        counting = [line for line in said.splitlines() if holds_words([line], TEXT, traced)]
        assert holds_words([said], TEXT)
        assert bool(counting) == bool(last), (last, counting)


def test_what_only_looks_like_a_trace_counts():
    assert holds_words([b"++ test PASSED\n"], "PASSED", trace_pattern("PASSED", ["set -x; ./model | grep PASSED"], {}))


@pytest.mark.parametrize("first", ["srun --verbose ./model", "./run.sh -v", "# no zsh", "PS4='$LINENO + '; set -x"])
def test_a_commands_name_among_printed_words_makes_no_trace(first):
    traced = trace_pattern(TEXT, [f'{first}\nfor year in "$@"; do echo "run for $year: {TEXT}"; done'], {})
    assert holds_words([b"run for 2001: NORMAL END\n"], TEXT, traced)


NESTED = [
    """trap 'true; grep -q "NORMAL END" /dev/null' EXIT""",
    """wanted='NORMAL END'; trap 'fgrep -q "$wanted" /dev/null' EXIT""",
    """env bash FLAGS -c 'true; grep -q "NORMAL END" /dev/null'""",
    """sh FLAGS -ec 'wanted="NORMAL END"; test -z "$wanted"'""",
    """bash FLAGS -c "trap 'grep -q \\"NORMAL END\\" /dev/null' EXIT" """,
    """check="grep -q 'NORMAL END' /dev/null"\nif eval "$check"; then :; fi""",
    """eval grep -q "'NORMAL END'" /dev/null""",
    "cat >leg.job <<'EOF'\nif grep -q 'NORMAL END' /dev/null; then :; fi\nEOF\nbash FLAGS leg.job",
    "set +v\ncat >leg.1 <<'EOF'\ngrep -q 'NORMAL END' /dev/null\nEOF\nfor each in leg.?; do sh -x $each; done",
    """printf 'true\\ngrep -q "NORMAL END" /dev/null\\n' >leg; bash -x leg""",
    """echo "grep -q 'NORMAL END' /dev/null" | sh -x""",
]
MESSAGES = ["trap 'echo Run: NORMAL END' EXIT", 'say() { echo "+++ $1"; }; say "run had a NORMAL END"']


@pytest.mark.parametrize("flags", ["-x", "-xv"])
@pytest.mark.parametrize("code", NESTED)
def test_nor_does_the_trace_of_code_in_a_string_or_in_a_file_that_the_script_writes(tmp_path, code, flags):
    for last in ("", *PRINTING, *MESSAGES):
        (tmp_path / "script").write_text(script := f"set {flags}\n{code.replace('FLAGS', flags)}\n{last}\n")
        said = subprocess.run(["bash", "script"], cwd=tmp_path, stdout=subprocess.PIPE, stderr=subprocess.STDOUT).stdout
        assert holds_words([said], TEXT)
        assert holds_words([said], TEXT, trace_pattern(TEXT, [script], {})) == bool(last), said


@pytest.mark.parametrize("opening", ["cat >check", "tee check >/dev/null", "sed s/a/b/ >>check"])
@pytest.mark.parametrize(
    "body",
    [
        'grep -q "NORMAL END" log',
        "cd run && if ! LC_ALL=C /bin/egrep -q 'NORMAL END' log; then exit 1; fi",
        '[ "$(tail -n 1 log)" = "NORMAL END" ]',
        'wanted="NORMAL END"\n./check.py "$wanted"',
        "./model && echo NORMAL END",
    ],
)
def test_nor_does_the_echo_of_code_in_a_here_document_that_never_runs(tmp_path, opening, body):
    notes = [f"cat >note <<EOF\n{line}\nEOF\ncat note" for line in ("test 1 NORMAL END", 'status="NORMAL END"')]
    for last in ("", *PRINTING, *notes):
        (tmp_path / "script").write_text(script := f"set -v\n{opening} <<'EOF'\n{body}\nEOF\n{last}\n")
        said = subprocess.run(["bash", "script"], cwd=tmp_path, stdout=subprocess.PIPE, stderr=subprocess.STDOUT).stdout
        assert holds_words([said], TEXT)
        assert holds_words([said], TEXT, trace_pattern(TEXT, [script], {})) == bool(last), said


@pytest.mark.parametrize("start", ["set -v", "set echo"])
def test_no_argument_holds_a_text_that_is_only_printed(start):
    traced = trace_pattern(TEXT, [f'{start}\ntest -n "$1" && echo "test $1 {TEXT}"'], {})
    assert holds_words([b"test 1 NORMAL END\n"], TEXT, traced)
    assert not holds_words([b"echo test 1 NORMAL END\n"], TEXT, traced)


def test_a_message_that_is_also_noted_in_a_file_is_no_trace_if_nothing_traces():
    script = 'echo "$CASE NORMAL END" >>status\necho "+++ $CASE NORMAL END +++"\n'
    assert not re.search(trace_pattern("NORMAL END", [script], {}), "+++ gyre ")


@pytest.mark.parametrize("start", ["#!/bin/sh\nset -v", "#!/bin/sh\nset -xv", "#!/bin/tcsh -f\nset echo"])
@pytest.mark.parametrize("is_printed", [False, True])
def test_a_message_may_name_the_command_that_handles_the_text(tmp_path, start, is_printed):
    if "tcsh" in start and not shutil.which("tcsh"):
        pytest.skip("needs tcsh")
    line = f'test "$1" != "NORMAL END" {"&&" if is_printed else "||"} echo "test $1 NORMAL END"'
    (tmp_path / "script").write_text(script := f"{start}\n{line}\n")
    command = [*script[2:].partition("\n")[0].split(), "script", "1"]
    said = subprocess.run(command, cwd=tmp_path, stdout=subprocess.PIPE, stderr=subprocess.STDOUT).stdout
    assert holds_words([said], TEXT, trace_pattern(TEXT, [script], {})) == is_printed


@pytest.mark.parametrize("line", ["+ grep -c 'NORMAL END' log", "++ LC_ALL=C egrep 'NORMAL END' log"])
def test_the_trace_of_a_search_is_known_though_its_script_is_gone(line):
    traced = trace_pattern(TEXT, ["""printf "set -x; grep -c 'NORMAL %s' log" END >leg; sh leg; rm leg"""], {})
    assert not holds_words([line.encode()], TEXT, traced) and holds_words([b"+ NORMAL END +"], TEXT, traced)


UNPROMPTED = ["#!/bin/sh\nset -v", "#!/bin/bash\nset -xv", "#!/bin/tcsh -f\nset echo"]


def _counts(tmp_path, script, argument):
    if "tcsh" in script and not shutil.which("tcsh"):
        pytest.skip("needs tcsh")
    (tmp_path / "script").write_text(script)
    command, env = [*script[2:].partition("\n")[0].split(), "script", argument], {"wanted": TEXT, "PATH": "/usr/bin"}
    said = subprocess.run(command, cwd=tmp_path, env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT).stdout
    return holds_words([said], TEXT, trace_pattern(TEXT, [" ".join(command), *command, script], env))


@pytest.mark.parametrize("start", UNPROMPTED)
@pytest.mark.parametrize("check", ['test "$1" != "$wanted"', 'test x != "${wanted}"', 'grep -qv "$wanted" script'])
def test_a_message_may_name_a_command_that_gets_the_text_from_a_variable(tmp_path, start, check):
    message = f'echo "{check.split()[0]} $1 $wanted"'
    assert not _counts(tmp_path, f"{start}\n{check} || {message}\n", "1")
    assert _counts(tmp_path, f"{start}\n{check} && {message}\n", "1")


@pytest.mark.parametrize("start", UNPROMPTED)
@pytest.mark.parametrize(
    ("code", "argument"),
    [
        ('test "$1" != "$wanted"', TEXT),
        ('test "$1" != "$wanted" && exec ./again "$wanted"', "1"),
        ('test "$1" != "$wanted" && echo "$wanted" | xargs -d "\\n" ./again', "1"),
        ('test "x$wanted" != "$wanted"', "1"),
    ],
)
def test_a_trace_does_not_count_if_an_earlier_word_of_it_may_hold_the_text(tmp_path, start, code, argument):
    (tmp_path / "again").write_text(f'{start}\ntest "$1" != "$wanted"\n'), (tmp_path / "again").chmod(0o755)
    assert not _counts(tmp_path, f"{start}\n{code}\n", argument)


@pytest.mark.parametrize("prefix", ["exec", "nice", "nice +4", "nohup"])
def test_nor_does_one_from_which_csh_has_dropped_the_first_word(tmp_path, prefix):
    assert not _counts(tmp_path, f"{UNPROMPTED[-1]}\n{prefix} grep -q 'NORMAL END' /dev/null\n", "1")
