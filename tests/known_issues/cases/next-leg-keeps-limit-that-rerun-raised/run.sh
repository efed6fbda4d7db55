#!/bin/bash
# A leg that has queued its successor meets --max-time, and goes on with a higher one. CONTROL=1: it starts over.
. "$(dirname "$0")/../_lib/chains_lib.sh"
script leg.sh <<'END'
[ -e first-done ] || sbatch -d afterok:$SLURM_JOB_ID leg.sh
sleep 8
touch first-done
END
submit --max-time 4s --checkpoint-every 1s leg.sh >/dev/null; ended 1 2
control && from= || from=--from-checkpoint
towline rerun 1 $from --max-time 1h >/dev/null 2>&1 || give_up "the rerun was refused"
ended 3 4; show 1 2 3 4
is 4 completed
