#!/bin/bash
# A script copies the changed namelist to fort.4, reads it, and then copies another one there with `cp -p`.
# CONTROL=1: without -p.
. "$(dirname "$0")/../_lib/chains_lib.sh"
echo v=0 >nml && echo other >post.nml
control && flag= || flag=-p
job=$(submit -n 1 -- bash -c "touch ready; $(gate branched); cp nml fort.4; cat fort.4 >result; cp $flag post.nml fort.4")
await towline cat "$job" ready 2>/dev/null
echo 'v={member}' >nml
towline branch "$job" --array 1-1 --template nml >/dev/null 2>&1 || give_up "the branch"
open_gate branched
ended 2
show 2
same "the member" "$(towline cat 2 result) $(field 2 state)" "v=1 completed"
