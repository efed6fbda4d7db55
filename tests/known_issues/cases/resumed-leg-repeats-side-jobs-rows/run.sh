#!/bin/bash
# A leg whose side job has completed fails, and goes on from its checkpoint. CONTROL=1: it does not fail.
. "$(dirname "$0")/../_lib/chains_lib.sh"
echo head >table
script post.sh <<<'echo mean >>table'
script one.sh <<END
sbatch post.sh
$(gate go)
[ -e $top/gates/mended ]
END
submit --checkpoint-every 1s one.sh >/dev/null
await is 2 queued
control && open_gate mended
open_gate go; ended 1 2
jobs='1 2'
if ! control; then
    open_gate mended
    towline rerun --from-checkpoint 1 >/dev/null 2>&1 || give_up "the rerun was refused"
    ended 3; jobs="1 2 3 $(field 4 id)"
fi
for job in $jobs; do ended "$job"; towline fetch "$job" .; done
same "the table" "$(line <table)" 'head mean'
