#!/bin/bash
# The second leg of a model without MPI blows up with status 0. CONTROL=1: each leg is a step.
. "$(dirname "$0")/../_lib/chains_lib.sh"
printf '#!/bin/sh\n[ "$1" = spinup ] && echo NORMAL END || echo BLEW UP\n' >model; chmod +x model
texts=('./model spinup; ./model main')
control && texts=('srun ./model spinup; srun ./model main')
status=0
for text in "${texts[@]}"; do
    script job.sh <<<"$text"
    job=$(submit --success-text 'NORMAL END' job.sh); ended "$job"
    same "$text" "$(field "$job" state)" failed || status=1
done
exit $status
