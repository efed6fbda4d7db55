#!/bin/bash
# A leg queues its successor first, and is then branched. CONTROL=1: it queues its successor last.
. "$(dirname "$0")/../_lib/chains_lib.sh"
stand_ins
echo control >forcing
call='[ -e first-done ] || sbatch -d afterok:$SLURM_JOB_ID leg.sh'
script leg.sh <<END
$(control || echo "$call")
echo started
$(gate go)
cat forcing >>series
$(control && echo "$call")
touch first-done
END
parent=$(sb leg.sh)
has_started() { towline cat "$parent" "slurm-$parent.out" 2>/dev/null | grep -q started; }
await has_started
towline checkpoint "$parent" || give_up "no checkpoint"
echo 'perturbed{member}' >"$top/forcing.in"
towline branch "$parent" --array 1-2 --template "$top/forcing.in:forcing" || give_up "no branch"
open_gate go
ended 2 3 4 5 6 7
drain
reasons
same "the parent's series" "$(line <series)" 'control control'
