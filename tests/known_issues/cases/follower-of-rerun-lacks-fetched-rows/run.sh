#!/bin/bash
# The user fetches an array and reruns its failed member, and an analysis follows. CONTROL=1: nothing is fetched.
. "$(dirname "$0")/../_lib/chains_lib.sh"
echo head >table
script member.sh '-a 1-3' <<END
[ \$SLURM_ARRAY_TASK_ID != 2 ] || [ -e $top/gates/mended ] || exit 1
echo m\$SLURM_ARRAY_TASK_ID >>table
END
submit member.sh >/dev/null; ended 1 2 3
control || for job in 1 2 3; do towline fetch $job .; done
open_gate mended
towline rerun --failed 1-3 >/dev/null 2>&1 || give_up "the rerun was refused"
script analysis.sh '-d afterok:1' <<<'sort table'
submit analysis.sh >/dev/null; ended 5; show 5
same "the analysis read" "$(towline logs 5 | line)" 'head m1 m2 m3'
