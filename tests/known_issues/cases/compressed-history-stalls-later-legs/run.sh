#!/bin/bash
# The user compresses a file that leg 1 has delivered, under its own name. No later leg touches it.
# CONTROL=1: the compressed file gets another name.
. "$(dirname "$0")/../_lib/chains_lib.sh"
mkdir "$top/delivered"
script one.sh <<<'seq 10000 >1990.nc; sbatch two.sh'
script two.sh <<<"$(gate go); seq 10000 >1991.nc; sbatch three.sh"
script three.sh <<<'seq 10000 >1992.nc'
submit --deliver "*.nc:local:$top/delivered" one.sh >/dev/null; ended 1
gzip "$top/delivered/1990.nc"
control || mv "$top/delivered/1990.nc.gz" "$top/delivered/1990.nc"
open_gate go
is_stuck() { field 2 reason | grep -q 'in the way'; }
is_decided() { has_ended 3 || is_stuck; }
await is_decided; is_stuck && sleep 10
show 2 3
is 3 completed
