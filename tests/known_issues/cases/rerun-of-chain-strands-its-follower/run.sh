#!/bin/bash
# A chain and a job that needs its second leg fail, and are rerun together. CONTROL=1: the user has submitted that leg.
. "$(dirname "$0")/../_lib/chains_lib.sh"
script two.sh <<<'echo year2 >result'
script one.sh <<END
$(control || echo 'sbatch -d afterok:$SLURM_JOB_ID two.sh')
$(gate go)
[ -e $top/gates/mended ]
END
submit --checkpoint-every 1s one.sh >/dev/null
control && submit --needs 1 two.sh >/dev/null
await is 2 queued
submit -n 1 --name analysis --input-from 2:result -- cat result >/dev/null
open_gate go; ended 1 2 3
open_gate mended
reruns=$(towline rerun --failed 1-3 2>/dev/null) || exit 0
ended $reruns; show $reruns
for job in $reruns; do is "$job" completed || exit 1; done
