#!/bin/bash
# Two legs append to a series that is delivered to the submitted directory. The user then fetches them there, in order.
# CONTROL=1: only the last leg.
. "$(dirname "$0")/../_lib/chains_lib.sh"
script job.sh <<<'echo leg$1 >>series.nc; echo $1 >step; [ $1 = 2 ] || sbatch job.sh 2'
submit --deliver "*.nc:local:$PWD" job.sh 1 >/dev/null; ended 2
sleep 10  # the stores drop what has been delivered
control && order='2' || order='1 2'
for job in $order; do towline fetch "$job" .; done
grep . series.nc*
same "the last leg's files" "$(cat series.nc step | line)" 'leg1 leg2 2'
