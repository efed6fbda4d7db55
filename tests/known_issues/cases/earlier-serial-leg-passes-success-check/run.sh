#!/bin/bash
# The second leg of a model without MPI blows up with status 0. CONTROL=1: each leg is a step, and none follows.
. "$(dirname "$0")/../_lib/chains_lib.sh"
printf '#!/bin/sh\n[ "$1" = 1 ] && echo NORMAL END || echo BLEW UP\n' >model; chmod +x model
texts=('./model 1; ./model 2' 'srun ./model 1 >log.1; srun ./model 2 >log.2; srun cat log.1 log.2')
control && texts=('srun ./model 1; srun ./model 2')
status=0
for text in "${texts[@]}"; do
    script job.sh <<<"$text"
    job=$(submit --success-text 'NORMAL END' job.sh); ended "$job"
    same "$text" "$(field "$job" state)" failed || status=1
done
exit $status
