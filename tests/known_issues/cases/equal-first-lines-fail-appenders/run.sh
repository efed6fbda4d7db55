#!/bin/bash
# Members make sure that a log exists, and each appends a rule and its own line. CONTROL=1: no rule.
. "$(dirname "$0")/../_lib/chains_lib.sh"
stand_ins
control && rule=: || rule='echo ---- >>log'
sb -a 1-3 --wrap "sleep \$SLURM_ARRAY_TASK_ID; [ -f log ] || touch log; $rule; echo member \$SLURM_ARRAY_TASK_ID >>log"
drain; reasons; cat log
same states "$(states)" "COMPLETED COMPLETED COMPLETED"
