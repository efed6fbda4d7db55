#!/bin/bash
# A member fails and its rerun completes. An analysis then follows the array. CONTROL=1: no member fails.
. "$(dirname "$0")/../_lib/chains_lib.sh"
echo head >table
script member.sh '-a 1-3' <<END
[ \$SLURM_ARRAY_TASK_ID != 2 ] || [ -e $top/gates/mended ] || exit 1
echo m\$SLURM_ARRAY_TASK_ID >>table
END
control && open_gate mended
submit member.sh >/dev/null; ended 1 2 3
open_gate mended
control || { towline rerun --failed 1-3 >/dev/null 2>&1; ended 4; }
status=0
for ending in afterok afterany; do
    script analysis.sh "-d $ending:1" <<<'sort table'
    job=$(submit analysis.sh); ended "$job"; show "$job"
    same "with $ending it read" "$(towline logs "$job" | line)" 'head m1 m2 m3' || status=1
done
exit $status
