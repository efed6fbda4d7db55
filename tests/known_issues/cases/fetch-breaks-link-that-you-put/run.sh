#!/bin/bash
# The user edits a linked namelist, puts it, and fetches the job, which has only read it.
# CONTROL=1: it is edited before the submission, and not put.
. "$(dirname "$0")/../_lib/chains_lib.sh"
mkdir ../config && echo old >../config/nml && ln -s ../config/nml nml
! control || echo edited >nml
job=$(submit -n 1 -- bash -c "touch ready; $(gate put); cat nml >result")
await towline cat "$job" ready 2>/dev/null
control || { echo edited >nml && towline put "$job" nml; } || give_up "the put"
open_gate put
ended "$job"
towline fetch "$job" . && [ "$(cat result)" = edited ] || give_up "the fetch"
same "the link leads to" "$(readlink nml)" ../config/nml
