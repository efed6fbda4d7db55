#!/bin/bash
# The user swaps a folder of forcing for a prepared one before a job reads it. CONTROL=1: the user copies the file in.
. "$(dirname "$0")/../_lib/chains_lib.sh"
stand_ins
mkdir forcing "$top/prepared"
echo old >forcing/wind; echo new >"$top/prepared/wind"
sleep 1
job=$(sb --wrap "$(gate go); cat forcing/wind >seen")
if control; then cp "$top/prepared/wind" forcing/; else mv forcing "$top/former"; mv "$top/prepared" forcing; fi
open_gate go; ended "$job"; drain; reasons
same "the job read" "$(cat seen)" new || [ "$(states)" = FAILED ]
