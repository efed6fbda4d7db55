#!/bin/bash
# The user removes a side job that has completed, while the chain goes on. CONTROL=1: it is not removed.
. "$(dirname "$0")/../_lib/chains_lib.sh"
echo head >table
script post.sh <<<'echo mean-1 >>table'
script one.sh <<<'sbatch post.sh; sbatch two.sh'
script two.sh <<<"$(gate go); sbatch three.sh"
script three.sh <<<'cat table'
submit one.sh >/dev/null; ended 1 2
towline fetch 2 . || give_up "the fetch failed"
control || towline remove 2
open_gate go
ended 3 4; show 4
same "the third leg read" "$(towline logs 4 | line)" 'head mean-1'
