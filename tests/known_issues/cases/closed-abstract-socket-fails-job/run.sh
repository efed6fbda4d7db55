#!/bin/bash
# Two ranks on two nodes each use an abstract Unix socket and close it, one after the other. CONTROL=1: on one node.
. "$(dirname "$0")/../_lib/leads_lab.sh"
mpicc.mpich turns.c -o turns || give_up "no compiler"
if is_control; then start_lab 2 1; else start_lab 1 2; fi
timeout 120 towline run -n 2 -- ./turns </dev/null >"$top/out" 2>&1
code=$?
tail -n 4 "$top/out"
[ $code = 0 ] && exit 0
grep -q 'abstract socket' "$top/out" || give_up "run exited with $code"
exit 1
