#!/bin/bash
. "$(dirname "$(readlink -f "$0")")/../_lib/scripts_one_machine.sh"
log=/dev/shm/$(basename "$top").log
trap 'clean_up; rm -f "$log"' EXIT
is_control && log=$PWD/model.log
run -n 1 --success-text "NORMAL END" --success-file "$log" -- bash -c "echo NORMAL END >$log"
[ "$status" = 0 ] && right "the job completed"
refused_for "no file matches" && wrong "the job wrote its log, and the check did not find it"
give_up "the job failed for another reason"
