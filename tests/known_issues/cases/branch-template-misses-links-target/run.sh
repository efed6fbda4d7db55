#!/bin/bash
# A branch's template is a link, and the job reads the file under both names.
# CONTROL=1: the template is named by the link's target.
. "$(dirname "$0")/../_lib/chains_lib.sh"
echo visc=0 >ocean.nml && ln -s ocean.nml input.nml
job=$(submit -n 1 -- bash -c "touch ready; $(gate branched); cat input.nml ocean.nml >result")
await towline cat "$job" ready 2>/dev/null
echo 'visc={member}' >input.nml
control && name=ocean.nml || name=input.nml
towline branch "$job" --array 1-2 --template $name >/dev/null || give_up "the branch"
open_gate branched
ended 2
is 2 completed || exit 0
same "the member has read" "$(towline cat 2 result | line)" "visc=1 visc=1"
