#!/bin/bash
# Two legs of the stand-ins rewrite a restart file. The user fetches each when it ends, and then polls.
# CONTROL=1: only the second is fetched.
. "$(dirname "$0")/../_lib/chains_lib.sh"
stand_ins
first=$(sb --wrap 'echo 1 >restart')
second=$(sb --dependency="afterok:$first" --wrap "$(gate fetched); echo 2 >restart")
ended "$first"
control || towline fetch "$first" . || give_up fetch
open_gate fetched; ended "$second"
towline fetch "$second" . || give_up fetch
drain; reasons; ls
same states "$(states)" 'COMPLETED COMPLETED'
