#!/bin/bash
# The user runs `touch table` before each submission, and each job appends a row. CONTROL=1: only before the first.
. "$(dirname "$0")/../_lib/chains_lib.sh"
stand_ins
touch table
first=$(sb --wrap 'echo row1 >>table')
ended "$first"
control || touch table
ended "$(sb -d afterok:"$first" --wrap 'echo row2 >>table; cat table >seen')"; drain; reasons
same "the follower read" "$(line <seen)" "row1 row2"
