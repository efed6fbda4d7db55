#!/bin/bash
# A script submits itself once for each case, and the user removes a finished one. CONTROL=1: it submits another script.
. "$(dirname "$0")/../_lib/chains_lib.sh"
work="[ \$1 = 1 ] || { $(gate go); }; echo done >out.\$1"
control && worker=work.sh || worker=all.sh
script work.sh <<<"$work"
script all.sh <<<"if [ \$# = 0 ]; then sbatch $worker 1; sbatch $worker 2; exit; fi; $work"
submit all.sh >/dev/null; ended 1 2
await is 3 running
towline fetch 2 . || give_up "the fetch failed"
towline remove 2
