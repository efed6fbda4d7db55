#!/bin/bash
# Cylc keeps a run's `log` on another disk, and its scheduler logs as a task is submitted. CONTROL=1: `log` is no link.
tools=$(realpath "$(python -c 'import sys; print(sys.prefix)')/workflow-tools/bin")
. "$(dirname "$0")/../_lib/leads_lab.sh"
exec </dev/null
[ -x "$tools/cylc" ] || give_up "no Cylc: run scripts/setup dev"
start_lab 2 1
towline stand-ins "$top/bin" 2>/dev/null || give_up "no stand-ins"
mkdir "$top/user" "$top/scratch"
cat >"$top/global.cylc" <<END
[platforms]
    [[hpc]]
        hosts = localhost
        install target = localhost
        job runner = towline_runner
        communication method = poll
        submission polling intervals = PT2S
        execution polling intervals = PT2S
        cylc path = $tools
END
is_control || printf '%s\n' '[install]' '[[symlink dirs]]' '[[[localhost]]]' "log = $top/scratch" >>"$top/global.cylc"
# The trigger only keeps the scheduler's log growing, as other tasks would.
cat >flow.cylc <<'END'
[scheduling]
    [[xtriggers]]
        never = echo(succeed=False):PT1S
    [[graph]]
        R1 = """
            @never => later
            one => two => three
        """
[runtime]
    [[one, two, three, later]]
        platform = hpc
END
HOME=$top/user CYLC_PYTHONPATH=$top/bin CYLC_CONF_PATH=$top PATH=$tools:$PATH \
    timeout 120 cylc vip --debug --no-detach --workflow-name gyre . >"$top/said" 2>&1 &
await 110 grep -qE '=> (submit-)?failed|three.*=> succeeded' "$top/said"
HOME=$top/user CYLC_CONF_PATH=$top "$tools/cylc" stop --now --now gyre >/dev/null 2>&1
wait
grep -m1 'sbatch: error: .*changed while' "$top/said" && exit 1
grep 'three.*=> succeeded' "$top/said" || give_up "$(tail "$top/said")"
