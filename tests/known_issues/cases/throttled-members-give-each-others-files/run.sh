#!/bin/bash
. "$(dirname "$0")/../_lib/chains_lib.sh"
limit=1; control && limit=2
script member.sh "-a 1-3%$limit" <<<'echo $SLURM_ARRAY_TASK_ID >out.$SLURM_ARRAY_TASK_ID'
submit member.sh >/dev/null
mean=$(submit -n 1 --input-from '1-3:out.*:m{from}' -- sh -c 'cat m*/out.*'); ended "$mean"; show "$mean"
same "the analysis read" "$(towline logs "$mean" | line)" '1 2 3'
