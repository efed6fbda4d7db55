#!/bin/bash
# A purge of the node's disk goes by modification times. CONTROL=1: the input is new.
. "$(dirname "$0")/../_lib/chains_lib.sh"
echo grid >grid.nc; control || touch -d 2001-01-01 grid.nc
job=$(submit -n 1 -- sh -c "cat grid.nc; touch ready; $(gate purged); cat grid.nc")
await towline cat "$job" ready 2>/dev/null
find "$TOWLINE_HOME/sites/local/nodes" -type f -name grid.nc -mtime +30 -delete
open_gate purged; ended "$job"; show "$job"
is "$job" completed && same "it printed" "$(towline logs "$job" | line)" 'grid grid'
