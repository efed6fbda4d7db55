#!/bin/sh
# Submits three cycles at once, and returns. Its arguments are further options for the forecasts.
set -e
restart=
for cycle in 1 2 3; do
    towline submit -n 2 --input model --name forecast$cycle --parameters members.csv \
        --template settings.nml $restart "$@" -- ./forecast
    towline submit -n 1 --input model --name analysis$cycle --input-from "forecast$cycle:1-4:state.txt:members/{from}" \
        -- awk -v members=4 -v cycle=$cycle -f analysis.awk
    restart="--input-from analysis$cycle:restart.{member}.txt"
done
