#!/bin/bash
# A job follows a control run and its branch, which both append to a table. CONTROL=1: the second is a job of its own.
. "$(dirname "$0")/../_lib/chains_lib.sh"
echo head >table
script model.sh <<END
echo started
$(gate go)
if [ -e noise ]; then $(gate last); cat noise >>table; else echo control >>table; fi
END
submit model.sh >/dev/null
has_started() { towline cat 1 slurm-1.out 2>/dev/null | grep -q started; }
await has_started
towline checkpoint 1 || give_up "no checkpoint"
echo perturbed >noise
if control; then submit model.sh; else towline branch 1 --file noise 2>/dev/null || give_up "no branch"; fi
script analysis.sh "-d afterok:1:2" <<<'cat table'
submit analysis.sh >/dev/null
open_gate go; ended 1
open_gate last; ended 2 3; show 1 2 3
is 3 failed || same "the analysis read" "$(towline logs 3 | line)" 'head control perturbed'
