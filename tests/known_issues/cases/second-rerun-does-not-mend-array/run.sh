#!/bin/bash
# A member is mended only by the second `rerun --failed 1-3`. CONTROL=1: the second names the first rerun.
. "$(dirname "$0")/../_lib/chains_lib.sh"
script member.sh '-a 1-3' <<<"[ \$SLURM_ARRAY_TASK_ID != 2 ] || [ -e $top/gates/mended ]"
submit member.sh >/dev/null; ended 1 2 3
towline rerun --failed 1-3 >/dev/null 2>&1; ended 4
open_gate mended
control && which=4 || which=1-3
towline rerun --failed $which >/dev/null 2>&1; ended 5
script analysis.sh '-d afterok:1' <<<true
submit analysis.sh >/dev/null; ended 6; show 4 5 6
is 6 completed
