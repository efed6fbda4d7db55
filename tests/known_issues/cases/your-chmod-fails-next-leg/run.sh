#!/bin/bash
# The user opens the directory to the group between two legs, and changes no content. CONTROL=1: no chmod.
. "$(dirname "$0")/../_lib/chains_lib.sh"
stand_ins
echo 0 >restart
first=$(sb --wrap 'echo 1 >restart')
second=$(sb -d afterok:"$first" --wrap "$(gate go); cat restart >seen")
ended "$first"
control || chmod -R g+w .
open_gate go; ended "$second"; drain; reasons
same "the second read" "$(cat seen)" 1 && same states "$(states)" "COMPLETED COMPLETED"
