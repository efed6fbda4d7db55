#!/bin/bash
. "$(dirname "$0")/../_lib/chains_lib.sh"
script run.sh <<X
year=\${1:-1}; echo \$year >restart
[ \$year != 2 ] || [ -e $top/gates/mended ] || exit 3
[ \$year = $(control && echo 2 || echo 3) ] || sbatch run.sh \$((year + 1))
X
job=$(submit run.sh); timeout 100 towline wait "$job"
towline fetch "$job" "$top/out" || give_up "no fetch"
open_gate mended
towline rerun $((job + 1)) >/dev/null 2>&1 && timeout 100 towline wait "$job" || give_up "the rerun failed"
towline fetch "$job" "$top/out"
same "set aside" "$(cd "$top/out"; ls | grep yours | line)" ""
