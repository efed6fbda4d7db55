"""A batch script has its own path as its name, and its interpreter reads the text that was submitted."""

import json
import shutil

import pytest

from tests.end_to_end.test_directives import completed, me, write  # noqa: F401
from tests.support.command import shared_home  # noqa: F401
from tests.support.lab import wait_until

PRINTS_ITS_NAME = {
    "/bin/bash": '(return 0 2>/dev/null) || [ "$0" != "$BASH_SOURCE" ] || echo old $0',
    "/bin/sh -": 'cd "$(dirname "$0")"; echo old $0',
    "/usr/bin/env ksh": "echo old $0",
    "/usr/bin/env tcsh": "echo old $0",
    "/usr/bin/env -S timeout 600 bash": "echo old $0",
    "/usr/bin/env python3": "import sys; assert __file__ == sys.path[0] + '/job'; print('old', __file__)",
    "/usr/bin/env perl": 'print "old $0\\n";',
}


@pytest.mark.parametrize("change", ["sed -i -e s/old/new/ -e 1d job", "rm job"])
@pytest.mark.parametrize("interpreter", PRINTS_ITS_NAME)
def test_each_interpreter_reads_the_submitted_text_under_the_scripts_own_name(me, interpreter, change):  # noqa: F811
    if "env" in interpreter and not shutil.which(interpreter.split()[-1]):
        pytest.skip("that interpreter is not installed")
    write(me, f"#!{interpreter}\n#SBATCH -n 1\n{PRINTS_ITS_NAME[interpreter]}", "job")
    (me.cwd / "job").chmod(0o755 if "sed" in change else 0o644)
    assert me("run", "--before", change, "job").stdout == f"old {me.cwd}/job\n"


def test_each_leg_writes_beside_its_script_and_reads_its_own_edits(me):  # noqa: F811
    (me.cwd / "case").mkdir()
    write(
        me,
        """#!/bin/bash
        #SBATCH -n 1
        leg=1
        cd "$(dirname "${BASH_SOURCE[0]}")"
        text=$(sed "s/^leg=$leg/leg=$((leg + 1))/" "$0"); echo "$text" >"$0"
        mapfile -t lines <"$0"
        echo $leg ${lines[2]} >>result
        [ $leg = 3 ] || sbatch -Q "$0" """,
        "case/job",
    )
    me("run", "case/job")
    assert (me.cwd / "case/result").read_text() == "1 leg=2\n2 leg=3\n3 leg=4\n"


def test_a_program_that_the_script_becomes_gets_the_file(me):  # noqa: F811
    me.script("job", '#SBATCH -n 1\nexec cp "$0" kept')
    me("run", "--before", "echo changed >job", "job")
    assert (me.cwd / "kept").read_text() == "changed\n"


@pytest.mark.parametrize("work", ["echo 42 >result", "mkdir result"])
def test_a_leg_without_a_file_can_submit_itself_and_fails_if_it_writes_beside_itself(me, work):  # noqa: F811
    write(
        me,
        f"""#!/bin/sh
        #SBATCH -n 1
        case $LEG in
        '') LEG=2 sbatch -Q <job.slurm;;
        2) sed -i s/fal[s]e/true/ $0; LEG=3 sbatch -Q $0;;
        3) false && cd $(dirname $0); {work};;
        esac""",
    )
    assert "write result beside its batch script" in me("run", "job.slurm", status=1).stderr


def test_a_restored_script_goes_on_with_the_submitted_text_and_can_become_its_new_one(me, tmp_path):  # noqa: F811
    me.script(
        "job",
        f"""#SBATCH -n 1
        echo 'echo new' >$0; echo waiting
        until [ -e {tmp_path}/gate ]; do sleep 0.1; done
        {"#" * 20_000}
        echo old; exec sh $0""",
    )
    job = me("submit", "job").stdout.strip()
    wait_until(lambda: json.loads(me("status", job, "--json").stdout)["state"] == "running")
    wait_until(lambda: me("checkpoint", job) and "waiting" in me("logs", job).stdout)
    me("hold", job)
    wait_until(lambda: json.loads(me("status", job, "--json").stdout)["state"] == "queued")
    (tmp_path / "gate").touch()
    me("release", job)
    me("wait", "--no-chain", job)
    assert me("logs", job).stdout == "waiting\nold\nnew\n"
