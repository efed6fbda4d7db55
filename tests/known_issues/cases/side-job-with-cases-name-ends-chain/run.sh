#!/bin/bash
. "$(dirname "$0")/../_lib/chains_lib.sh"
script run.sh '-J ocean' <<'X'
year=${1:-1}; echo $year >>years
sbatch post.sh $year
[ $year = 3 ] || sbatch -J ocean_$((year + 1)) run.sh $((year + 1))
X
script post.sh "-J $(control && echo post || echo ocean)" <<<'echo mean >mean$1'
job=$(submit run.sh)
timeout 100 towline wait "$job" || give_up "the chain failed"
towline fetch "$job" "$top/out"; echo "fetch exited with $?"
same years "$(line <"$top/out/years")" "1 2 3"
