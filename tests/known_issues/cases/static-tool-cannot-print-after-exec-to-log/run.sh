#!/bin/bash
# A static tool prints after `exec >log 2>&1`, and another under `env -i`. CONTROL=1: the tool is linked dynamically.
. "$(dirname "$0")/../_lib/chains_lib.sh"
control && linking= || linking=-static
gcc $linking -include stdio.h -xc - -o tool <<<'int main(void) { puts("hello"); }' || give_up "no compiler"
script logged.sh <<<'exec >log 2>&1; ./tool'
script bare.sh <<<'env -i ./tool'
submit logged.sh >/dev/null; submit bare.sh >/dev/null
ended 1 2; show 1 2
same "states and output" "$(field 1 state) $(towline cat 1 log) $(field 2 state) $(towline logs 2)" 'completed hello completed hello'
