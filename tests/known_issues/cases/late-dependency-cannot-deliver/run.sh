#!/bin/bash
. "$(dirname "$0")/../_lib/chains_lib.sh"
mkdir "$top/project"
stand_ins -- --deliver "*.nc:local:$top/project"
script year.sh <<END
$(gate start)
echo \$1 >>series.nc
END
first=$(sb year.sh 2001) || exit 2
control || { open_gate start; drain; } # the first year has ended before the second is submitted
second=$(sb --dependency=afterok:"$first" year.sh 2002) || exit 2
open_gate start
is_over() { has_ended "$second" || [[ $(field "$second" reason) == *"in the way"* ]]; }
await is_over; sleep 3
reasons
same "the second year, and the delivered series" "$(field "$second" state) $(line <"$top/project/series.nc")" "completed 2001 2002"
