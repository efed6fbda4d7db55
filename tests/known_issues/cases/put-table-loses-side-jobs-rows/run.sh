#!/bin/bash
# The user mends a table's header with put, and two side jobs then append to it. CONTROL=1: it is mended beforehand.
. "$(dirname "$0")/../_lib/chains_lib.sh"
control && echo head >table || echo haed >table
script post.sh <<<'echo mean$1 >>table'
script one.sh <<<"$(gate go); sbatch post.sh 1; sbatch post.sh 2"
submit one.sh >/dev/null
await is 1 running
control || { echo head >table; towline put 1 table || give_up "the put failed"; }
open_gate go; ended 1 2 3
for job in 1 2 3; do towline fetch $job .; done
grep . table*
same "the table" "$(line <table)" 'head mean1 mean2'
