#!/bin/bash
# A side job is rerun, and replaces its delivered file, which the next leg has too. CONTROL=1: there is no rerun.
. "$(dirname "$0")/../_lib/chains_lib.sh"
mkdir "$top/delivered"
script post.sh <<<"if [ -e $top/gates/mended ]; then echo a sound mean; else echo NaN; fi >mean.nc"
script one.sh <<<'sbatch post.sh; sbatch two.sh'
script two.sh <<<"$(gate go); sbatch three.sh"
script three.sh <<<'echo year 3 >history.nc'
submit --deliver "*.nc:local:$top/delivered" one.sh >/dev/null; ended 1 2
open_gate mended
if control; then submit -n 1 -- true; else towline rerun 2 2>/dev/null; fi
ended 4
open_gate go; ended 3
is_stuck() { field 5 reason | grep -q 'in the way'; }
is_decided() { has_ended 5 || is_stuck; }
await is_decided; is_stuck && sleep 10
show 5
is 5 completed
