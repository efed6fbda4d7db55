#!/bin/bash
# The user removes a completed side job, while a leg runs that will submit through a helper. CONTROL=1: the leg submits itself.
. "$(dirname "$0")/../_lib/chains_lib.sh"
control && next='sbatch three.sh' || next=./next.sh
echo head >table
script post.sh <<<'echo mean-1 >>table'
script one.sh <<<'sbatch post.sh; sbatch two.sh'
script two.sh <<<"$(gate go); $next"
script next.sh <<<'sbatch three.sh'
script three.sh <<<'cat table'
submit one.sh >/dev/null; ended 1 2
towline fetch 2 . || give_up "the fetch failed"
towline remove 2
open_gate go
ended 3 4; show 4
same "the third leg read" "$(towline logs 4 | line)" 'head mean-1'
