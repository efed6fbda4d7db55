#!/bin/bash
# Deadlocked ranks have a timer that ticks each second. CONTROL=1: they have none.
source=$(realpath "$(dirname "$0")/deadlock.c")
. "$(dirname "$0")/../_lib/chains_lib.sh"
mpicc.mpich "$source" -o mpich && mpicc.openmpi "$source" -o openmpi || give_up "no compiler"
submit -n 2 --fail-if-stuck 6s -- ./mpich "$(control || echo alarm)" >/dev/null
submit -n 2 --fail-if-stuck 6s -- ./openmpi "$(control || echo interval)" >/dev/null
towline wait 1-2 --timeout 35s >/dev/null 2>&1
show 1 2 | cut -c1-100
field 1 reason | grep -q 'no progress' && field 2 reason | grep -q 'no progress'
