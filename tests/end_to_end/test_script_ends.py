"""What a batch script's output holds when the script has ended, and how it ends its steps."""

import subprocess

import pytest

from tests.end_to_end.test_directives import completed, me, write  # noqa: F401
from tests.support.command import (
    shared_home,  # noqa: F401
    towline,  # noqa: F401
)
from tests.support.lab import wait_until

# The script's parent is its copier, whose last descriptor of the log reads it.
AWAIT_COPY = 'until [ "$(cat /proc/$PPID/fdinfo/? | grep -cx "pos:.$(wc -c <log)")" -ge 2 ]; do sleep 0.05; done'


@pytest.mark.parametrize("edit", ["s/^9000$/the result, which has been checked/", "s/^5000$/five/"])
def test_an_output_file_that_is_written_anew_is_shown_anew(me, edit):  # noqa: F811
    write(me, f"#!/bin/bash\n#SBATCH -n 1 -o log\nseq 9000\n{AWAIT_COPY}\nsed '{edit}' log >new\ncat new 1<>log")
    assert me("run", "job.slurm").stdout.endswith((me.cwd / "new").read_text())


def test_scancel_signals_or_kills_only_the_step_that_it_names(me):  # noqa: F811
    write(me, "trap 'echo $1 saved; exit 3' TERM; touch $1; while true; do sleep 0.1 & wait; done 2>/dev/null", "model")
    script = """#!/bin/bash
        #SBATCH -n 3 -e errors
        for name in a b c; do srun -n 1 sh model $name & pids+=($!); until [ -e $name ]; do sleep 0.1; done; done
        scancel --signal=TERM $SLURM_JOB_ID.1 $SLURM_JOB_ID.9; wait ${pids[1]}; echo $?
        scancel $SLURM_JOB_ID.0; wait ${pids[0]}; echo $?
        scancel -s TERM $SLURM_JOB_ID.2; wait
    """
    write(me, script)
    assert me("run", "job.slurm").stdout == "b saved\n3\n137\nc saved\n"


STATIC_TOOL = b"""
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static void stop(int number) { _exit(write(1, "told\\n", 5)); }
int main(int argc, char **argv) {
    signal(SIGTERM, stop);
    for (int line = 0; line < atoi(argv[1]); line++) printf("%d\\n", line);
    fflush(stdout);
    dprintf(2, "%s ready\\n", argv[0]);
    while (argc > 2) pause();
    return 7;
}
"""


@pytest.mark.parametrize("errors", ["log", "errors"])
def test_a_static_tool_prints_in_order_and_keeps_its_name_status_and_signals(me, errors):  # noqa: F811
    subprocess.run(["cc", "-static", "-xc", "-", "-o", me.cwd / "tool"], input=STATIC_TOOL, check=True)
    script = f"""#!/bin/bash
        #SBATCH -n 1 -o log -e {errors}
        echo first; ./tool 30000; echo $?
        for signal in TERM KILL; do
            (exec -a $signal $PWD/tool 0 wait) & until grep -q "$signal ready" {errors}; do sleep 0.05; done
            {{ kill -$signal $!; wait $!; }} 2>/dev/null; echo $?
        done
        while pgrep -s 0 -x -r S,t tool >/dev/null; do sleep 0.05; done
    """
    write(me, script)
    lines = ["first", *map(str, range(30000)), "./tool ready", "7", "TERM ready", "told", "5", "KILL ready", "137"]
    assert me("run", "job.slurm").stdout.splitlines() == [each for each in lines if errors == "log" or " " not in each]


SIGNALLED_TOOL = b"""
#include <signal.h>
#include <unistd.h>
static void stop(int number) { _exit(getpgid(getppid()) == getpgrp() ? 2 : 1); }
int main(void) {
    signal(SIGXCPU, stop);
    for (write(1, "ready\\n", 6);;) pause();
}
"""


def test_a_static_tool_handles_a_rare_signal_and_its_relay_hears_none_for_the_group(me):  # noqa: F811
    subprocess.run(["cc", "-static", "-xc", "-", "-o", me.cwd / "tool"], input=SIGNALLED_TOOL, check=True)
    script = "./tool & until grep -q ready log; do sleep 0.05; done; kill -XCPU $!; wait $!; echo $?"
    write(me, f"#!/bin/bash\n#SBATCH -n 1 -o log\n{script}")
    assert me("run", "job.slurm").stdout == "ready\n1\n"


def test_mpiexec_takes_a_steps_number_which_scancel_knows(me):  # noqa: F811
    write(
        me,
        """#!/bin/bash
        #SBATCH -N 2 -n 2
        mpiexec -n 2 sh -c 'touch ready; sleep 150' &
        until [ -e ready ]; do sleep 0.1; done
        scancel $SLURM_JOB_ID.0; wait $!; echo $?; srun -N 1 -n 1 printenv SLURM_STEP_ID""",
    )
    assert me("run", "job.slurm").stdout.splitlines()[-2:] == ["137", "1"]


def test_the_variables_of_a_call_of_qsub_replace_the_directives(me):  # noqa: F811
    write(me, '#!/bin/sh\n#PBS -v COLD=1\necho "$COLD/$LEG"; [ $LEG ] || qsub -v LEG=2 job.slurm >id')
    assert me("run", "job.slurm").stdout == "1/\n/2\n"


def test_luas_temporary_file_is_in_the_jobs_scratch_folder(me):  # noqa: F811
    write(me, "#!/bin/sh -e\n#SBATCH -n 1\nf=$(mktemp /tmp/lua_XXXXXX); echo a >$f; cat $f $TMPDIR/lua_*; rm $f")
    assert me("run", "job.slurm").stdout == "a\na\n"


def test_sacct_shows_a_cancelled_step_as_cancelled(me):  # noqa: F811
    script = """#!/bin/bash
        #SBATCH -n 1 -e errors
        srun sh -c 'touch ready; sleep 600' &
        until [ -e ready ]; do sleep 0.1; done
        scancel $SLURM_JOB_ID.0; wait; srun sh -c 'exit 137'; scancel $SLURM_JOB_ID.1
        for step in 0 1; do sacct -nP -j $SLURM_JOB_ID.$step -o State,ExitCode; done
    """
    write(me, script)
    assert me("run", "job.slurm").stdout == "CANCELLED|0:9\nFAILED|137:0\n"


@pytest.mark.parametrize("left", ["", "(sleep 1; echo late) &", "echo late >log; tail -f log | grep late &"])
def test_a_script_with_linger_ends_with_what_it_has_left(me, left):  # noqa: F811
    write(me, f"#!/bin/bash\n#SBATCH -n 1\nsrun echo done\n{left}")
    job = me("submit", "--linger", "10m", "job.slurm").stdout.strip()
    wait_until(lambda: "completed" in me("status", job).stdout)
    assert me("logs", job).stdout.split() == ["done", *["late"] * bool(left)]


def test_signal_keeps_what_siginterrupt_has_set(me):  # noqa: F811
    source = """#include <signal.h>
        #include <stdio.h>
        static void ring(int number) {}
        int main(void) {
            struct sigaction set;
            for (int interrupts = 1; interrupts >= 0; interrupts--) {
                siginterrupt(SIGUSR1, interrupts), signal(SIGUSR1, ring), sigaction(SIGUSR1, 0, &set);
                printf("%d", !(set.sa_flags & SA_RESTART));
            }
        }"""
    subprocess.run(["cc", "-w", "-xc", "-", "-o", me.cwd / "model"], input=source, text=True, check=True)
    assert me("run", "-n", 1, "./model").stdout.strip() == "10"


def test_a_helper_that_before_has_launched_does_not_keep_the_job(me):  # noqa: F811
    write(me, "#!/bin/bash\n#SBATCH -n 2\nsrun -n 1 echo done")
    before = "srun -n 1 sh -c 'touch ready; sleep 9999' >/dev/null 2>&1 & until [ -e ready ]; do sleep 0.1; done"
    job = me("submit", "--before", before, "--after", "echo after", "job.slurm").stdout.strip()
    wait_until(lambda: "completed" in me("status", job).stdout)
    assert me("logs", job).stdout.split() == ["done", "after"]
