#!/bin/bash
# The user goes on in a subfolder of a fetched result, and edits an input before the job reads it. CONTROL=1: in a copy of it.
. "$(dirname "$0")/../_lib/chains_lib.sh"
stand_ins
ended "$(submit -n 1 -- sh -c 'mkdir run; echo old >run/namelist')"
towline fetch "$(head -n 1 "$top/ids")" "$top/results" || give_up "no fetch"
cd "$top/results/run" || give_up "no result"
control && cp -r . "$top/copy" && cd "$top/copy"
job=$(sb --wrap "$(gate go); cat namelist >seen")
echo new >namelist
open_gate go; ended "$job"; drain; reasons
same "the job read" "$(cat seen)" new || [ "$(states)" = FAILED ]
