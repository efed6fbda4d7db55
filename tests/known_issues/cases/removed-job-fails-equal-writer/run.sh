#!/bin/bash
# Two jobs make an equal file. The first is back, and is removed before the second ends. CONTROL=1: it is not removed.
. "$(dirname "$0")/../_lib/chains_lib.sh"
stand_ins
seq 100 >template
slow=$(sb --wrap "$(gate go); cp template grid; echo b >b")
quick=$(sb --wrap 'cp template grid; echo a >a')
ended "$quick"; squeue
control || towline remove "$quick" || give_up "no removal"
sleep 12 # for the stores to collect
open_gate go; ended "$slow"; drain; reasons
same states "$(states)" "COMPLETED COMPLETED"
