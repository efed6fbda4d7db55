#!/bin/bash
# A chain's second leg fails, its rerun completes, and all jobs are fetched. CONTROL=1: the first try fails before it writes.
. "$(dirname "$0")/../_lib/chains_lib.sh"
test="[ \$1 = 1 ] || [ -e $top/gates/mended ] || exit 1"
script leg <<END
$(control && echo "$test")
echo \$((\$(cat count) + 1)) >count
$test
[ \$1 = 2 ] || sbatch -d afterok:\$SLURM_JOB_ID leg 2
END
echo 0 >count
submit leg 1; ended 1 2
open_gate mended
towline rerun 2 2>/dev/null || give_up "no rerun"
ended 3; is 3 completed || give_up "the rerun failed"
towline fetch 1 2 3 "$top/results"
same "the status of fetch" $? 0
