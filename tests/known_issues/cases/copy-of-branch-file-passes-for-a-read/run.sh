#!/bin/bash
# A branch ignores its namelist, which the script archives. CONTROL=1: it is not archived.
. "$(dirname "$0")/../_lib/chains_lib.sh"
echo 1 >namelist; echo 2 >"$top/namelist"
parent=$(submit -n 1 -- sh -c "read v <namelist; touch ready; $(gate branched); echo \$v; $(control || echo cp namelist used)")
await towline cat "$parent" ready 2>/dev/null
towline checkpoint "$parent" && member=$(towline branch "$parent" --file "$top/namelist:namelist") || give_up "no branch"
open_gate branched; ended "$member"; show "$member"
is "$member" failed || same "the member's value" "$(towline logs "$member")" 2
