#!/bin/bash
# A job follows two branches of a spin-up that had appended a row. CONTROL=1: that row is in the input already.
. "$(dirname "$0")/../_lib/chains_lib.sh"
echo head >table
control && echo spin-up >>table
script model.sh <<END
$(control || echo 'echo spin-up >>table')
echo started
$(gate go)
cat noise.* >>table
END
parent=$(submit model.sh)
has_started() { towline cat "$parent" "slurm-$parent.out" 2>/dev/null | grep -q started; }
await has_started
towline checkpoint "$parent" || give_up "no checkpoint"
echo 'member{member}' >"$top/noise.in"
towline branch "$parent" --array 1-2 --template "$top/noise.in:noise.{member}" >/dev/null 2>&1 || give_up "no branch"
script analysis.sh "-d afterok:2" <<<'sort table'
analysis=$(submit analysis.sh)
open_gate go
ended "$analysis"; show 2 3 "$analysis"
same "the analysis read" "$(towline logs "$analysis" | line)" 'head member1 member2 spin-up'
