#!/bin/bash
# The second leg of a model without MPI blows up with status 0. CONTROL=1: each leg is a step.
. "$(dirname "$0")/../_lib/chains_lib.sh"
printf '#!/bin/sh\ncase $1 in spinup | 1) echo NORMAL END ;; main | 2) echo BLEW UP ;; esac\n' >model; chmod +x model
texts=('./model spinup; ./model main' 'exec > >(tee log) 2>&1; ./model 1; ./model 2')
control && texts=('srun ./model spinup; srun ./model main')
status=0
for text in "${texts[@]}"; do
    script job.sh <<<"$text"
    job=$(submit --success-text 'NORMAL END' job.sh); ended "$job"
    same "$text" "$(field "$job" state)" failed || status=1
done
exit $status
