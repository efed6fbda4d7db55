#!/bin/bash
# A csh job is repeated under its key. CONTROL=1: the folder above its directory does not change in between.
. "$(dirname "$0")/../_lib/clients_one.sh"
mkdir -p above/work && cd above/work || exit 2
printf '#PBS -S /bin/csh\n#PBS -l select=1\ncd $PBS_O_WORKDIR\n' >job.pbs
job=$(quiet submit --key tides job.pbs) || exit 2
must towline wait "$job" --timeout 100s
control || touch ../new
[ "$(towline submit --key tides job.pbs)" = "$job" ]
