#!/bin/bash
. "$(dirname "$0")/../_lib/chains_lib.sh"
mkdir "$top/obs"; echo provisional >"$top/obs/today.nc"
if control; then ln -s "$top/obs" obs; obs=obs; else obs=$top/obs; fi
stand_ins -- --software mine --bring "$top/obs" # `mine` is the default wherever there are other machines
script analyse.sh <<END
cat $obs/today.nc >used
if [ -e $obs/argo.nc ]; then cat $obs/argo.nc >>used; fi
END
towline drain local 2>/dev/null || exit 2 # a wait in the queue
sb analyse.sh >/dev/null
sleep 1; echo final >"$top/obs/today.nc"; echo argo >"$top/obs/argo.nc"; sleep 1
towline drain local --undo 2>/dev/null || exit 2
drain
reasons; echo "the job used: $(line <used); under Slurm it would have used: final argo"
[ "$(line <used)" = "final argo" ] || [ "$(states)" = FAILED ]
