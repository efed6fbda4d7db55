#!/bin/bash
. "$(dirname "$(readlink -f "$0")")/../_lib/chains_lib.sh"
there=$top/gyre
mkdir "$top/tape" "$there"
control || echo "of an earlier experiment" | tee "$there/grid.nc" >"$there/history.nc"
script leg.sh <<END
if [ \$# = 0 ]; then sbatch leg.sh again; echo grid >grid.nc; echo January >history.nc; exit 1; fi
$(gate second)
echo January February >history.nc
END
submit --deliver "*.nc:local:$there" leg.sh >/dev/null
ended 1
await is 2 running
if ! control; then
    sleep 8   # so the first leg's tries are some seconds apart
    rm "$there/grid.nc"
    await test -e "$there/grid.nc"   # it has just tried
    rm "$there/history.nc"
fi
open_gate second
ended 2
is 2 completed && grep -q February "$there/history.nc" || give_up "the second leg did not deliver"
for _ in $(seq 30); do   # the archiver
    mv "$there"/*.nc "$top/tape" 2>/dev/null && echo "archived: $(cat "$top/tape/history.nc")"
    grep -q February "$top/tape/history.nc" || break
    sleep 1
done
towline cat 2 history.nc
same "the archive" "$(cat "$top/tape/history.nc")" "January February" || exit 1
