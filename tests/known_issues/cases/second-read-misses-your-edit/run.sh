#!/bin/bash
# A job reads its namelist before and after an edit. CONTROL=1: only after it.
. "$(dirname "$0")/../_lib/chains_lib.sh"
stand_ins
echo old >namelist
job=$(sb -o out --wrap "$(control || echo 'cat namelist;') touch ready; $(gate edited); cat namelist")
await towline cat "$job" ready 2>/dev/null
echo new >namelist; sleep 0.1; open_gate edited; drain; reasons
grep -q 'read .*/namelist' out && [ "$(states)" = FAILED ] || same "the last read gave" "$(tail -n 1 out)" new
