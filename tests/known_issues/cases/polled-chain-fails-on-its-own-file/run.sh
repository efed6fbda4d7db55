#!/bin/bash
# Three jobs hand on a table with afterok. One poll comes after the first, and the next after the third. CONTROL=1: only the last poll.
. "$(dirname "$0")/../_lib/chains_lib.sh"
stand_ins
echo head >table
first=$(sb --wrap 'echo 1 >>table')
second=$(sb -d afterok:"$first" --wrap "$(gate go); echo 2 >>table")
third=$(sb -d afterok:"$second" --wrap 'cat table >seen')
ended "$first"
control || squeue
open_gate go; ended "$third"; drain; reasons
same "the third read" "$(line <seen)" "head 1 2" && same states "$(states)" "COMPLETED COMPLETED COMPLETED"
