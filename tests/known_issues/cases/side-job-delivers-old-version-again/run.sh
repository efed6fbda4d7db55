#!/bin/bash
# An archiver moves delivered files away. A slow side job still has the first leg's restart file, which it never touches.
# CONTROL=1: there is no side job.
. "$(dirname "$0")/../_lib/chains_lib.sh"
mkdir "$top/delivered" "$top/tape"
script plot.sh <<<"$(gate plot)"
script two.sh <<<"$(gate two); echo year 2 >new; mv new restart.nc"
script one.sh <<END
echo year 1 >restart.nc
sleep 0.1; md5sum restart.nc
sbatch two.sh
$(control || echo sbatch plot.sh)
END
archive() { find "$top/delivered" -maxdepth 1 -name '*.nc' -print -exec mv {} "$top/tape" \;; }
submit --deliver "*.nc:local:$top/delivered" one.sh >/dev/null
ended 1; archive
open_gate two; ended 2; archive
open_gate plot; control || ended 3; archive
show 1 2 3
towline cat 2 restart.nc
same "the archive holds" "$(cat "$top/tape/restart.nc")" 'year 2'
