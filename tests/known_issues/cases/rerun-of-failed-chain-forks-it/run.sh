#!/bin/bash
# A leg queues its successor and then fails, and the user reruns what has failed. CONTROL=1: only that leg is rerun.
. "$(dirname "$0")/../_lib/chains_lib.sh"
script leg.sh '-J gyre' <<END
echo leg >>diary
[ \$(wc -l <diary) = 3 ] || sbatch -d afterok:\$SLURM_JOB_ID leg.sh
[ -e $top/gates/mended ]
END
submit leg.sh >/dev/null; ended 1 2
open_gate mended
control && which=1 || which=1-2
towline rerun --failed $which || give_up "the rerun was refused"
count() { towline status | grep -cE "gyre +($1)"; }
all_ended() { [ "$(count 'queued|starting|running|paused')" = 0 ]; }
ended 3 4 5; await all_ended
towline status
same "legs that completed" "$(count completed)" 3
