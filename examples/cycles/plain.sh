#!/bin/sh
# The same three cycles under mpiexec, in the directory that is its argument.
set -e
here=$PWD
mkdir -p "$1" && cd "$1"
for cycle in 1 2 3; do
    tail -n +2 "$here/members.csv" | while IFS=, read -r member forcing; do
        mkdir -p members/$member
        sed "s/{member}/$member/; s/{forcing}/$forcing/" "$here/model/settings.nml" > members/$member/settings.nml
        [ $cycle = 1 ] || cp restart.$member.txt members/$member
        (cd members/$member && ${MPIEXEC:-mpiexec.mpich} -n 2 "$here/model/forecast" < /dev/null)
    done
    awk -v members=4 -v cycle=$cycle -f "$here/model/analysis.awk"
done
