#!/bin/bash
. "$(dirname "$0")/../_lib/chains_lib.sh"
script leg.sh <<<'if [ -e spun-up ]; then cat namelist >>table; else touch spun-up; sbatch leg.sh; fi'
echo dt=10 >namelist; towline run --output ../out leg.sh || exit 2
out=../out; control && out=../other
echo dt=20 >namelist; towline run --output $out leg.sh || exit 2
same "the second run's table" "$(line <$out/table)" dt=20
