#!/bin/bash
. "$(dirname "$0")/../_lib/chains_lib.sh"
echo 0 >log
side="ln log link"; leg=true; control && { leg=$side; side=true; }
script leg1.sh <<END
echo 1 >>log; $leg; sbatch -J side side.sh; sbatch leg2.sh
END
echo "$side" | script side.sh
script leg2.sh <<END
$(gate leg2)
echo 2 >>log; sbatch leg3.sh
END
echo 'echo 3 >>log; cat link' | script leg3.sh
job=$(submit leg1.sh) || exit 2
await is side completed; open_gate leg2
towline wait "$job" || exit 0 # a failure with a reason would do
same "what the last leg read through the link" "$(towline logs leg3.sh | line)" "0 1 2 3"
