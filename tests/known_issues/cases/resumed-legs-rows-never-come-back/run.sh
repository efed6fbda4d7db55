#!/bin/bash
# A leg of the stand-ins has queued its successor, is cancelled, and goes on by a rerun. The user polls, and fetches.
# CONTROL=1: the user does not poll.
. "$(dirname "$0")/../_lib/chains_lib.sh"
stand_ins
echo head >table
script two.sh <<<'echo year2 >>table'
script one.sh <<END
sbatch -d afterok:\$SLURM_JOB_ID two.sh
echo started
$(gate go)
echo year1 >>table
END
one=$(sb one.sh)
has_started() { towline cat "$one" "slurm-$one.out" 2>/dev/null | grep -q started; }
await has_started
towline checkpoint "$one" || give_up "no checkpoint"
scancel "$one"; drain
open_gate go
towline rerun "$one" --from-checkpoint >/dev/null 2>&1 || give_up "the rerun was refused"
ended 4 5
control || reasons
towline fetch 4 . && towline fetch 5 . || give_up "a fetch failed"
same "the table" "$(line <table)" 'head year1 year2'
