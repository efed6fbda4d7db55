#!/bin/bash
# Two jobs append to a table and are fetched. Only then is a third submitted, which reads it. CONTROL=1: a poll brings them back.
. "$(dirname "$0")/../_lib/chains_lib.sh"
stand_ins
echo head >table
for row in a b; do
    ids+=("$(sb --wrap "echo $row >>table")")
done
ended "${ids[@]}"
for id in "${ids[@]}"; do
    if control; then squeue; else towline fetch "$id" . || give_up "no fetch"; fi
done
ended "$(sb --wrap 'sort table >seen')"; drain; reasons
same "the third read" "$(line <seen)" "a b head" && same states "$(states)" "COMPLETED COMPLETED COMPLETED"
