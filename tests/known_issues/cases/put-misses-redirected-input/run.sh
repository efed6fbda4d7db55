#!/bin/bash
# The user corrects the namelist of a job that has not started. CONTROL=1: it was named by --stdin, and not by `<`.
. "$(dirname "$(realpath "$0")")/../_lib/clients_one.sh"
echo dt=600 >ocean.in
first=$(quiet submit -n 1 -- sh -c "$AWAIT_GO") || exit 2
if control; then
    job=$(quiet submit --needs "$first" -n 1 --stdin ocean.in -- cat) || exit 2
else
    job=$(quiet submit --needs "$first" -n 1 -- cat <ocean.in) || exit 2
fi
echo dt=300 >ocean.in
towline put "$job" ocean.in 2>"$top/said"; code=$?
cat "$top/said"
grep -qi 'stdin\|standard input' "$top/said" && exit 0 # a refusal or a warning is right too
[ $code = 0 ] || exit 2
must go "$first"
must quiet wait "$job" --timeout 60s
echo "the job's ocean.in says $(towline cat "$job" ocean.in), and its model read $(towline logs "$job")"
[ "$(towline logs "$job")" = dt=300 ]
