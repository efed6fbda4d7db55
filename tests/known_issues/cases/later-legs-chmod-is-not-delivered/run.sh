#!/bin/bash
# A leg closes to others a file that the leg before has delivered. CONTROL=1: the first leg does that itself.
. "$(dirname "$0")/../_lib/chains_lib.sh"
mkdir "$top/delivered"
script one.sh <<<"echo data >history.nc; chmod $(control && echo 600 || echo 644) history.nc; sbatch two.sh"
script two.sh <<<'chmod 600 history.nc'
submit --deliver "*.nc:local:$top/delivered" one.sh >/dev/null; ended 1 2; show 2
same "the delivered file's mode" "$(stat -c %a "$top/delivered/history.nc")" 600
