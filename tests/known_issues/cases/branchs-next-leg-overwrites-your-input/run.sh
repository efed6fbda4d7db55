#!/bin/bash
# The user fetches the next leg of a branch to the submitted directory. CONTROL=1: the branch itself.
. "$(dirname "$0")/../_lib/chains_lib.sh"
echo original >forcing
script two.sh <<<'cat forcing >year2'
script one.sh <<<"echo started; $(gate go); cat forcing >year1; sbatch two.sh"
submit one.sh >/dev/null
has_started() { towline cat 1 slurm-1.out 2>/dev/null | grep -q started; }
await has_started
towline checkpoint 1 || give_up "no checkpoint"
echo 'perturbed{member}' >"$top/forcing.in"
towline branch 1 --array 7 --template "$top/forcing.in:forcing" 2>/dev/null || give_up "no branch"
towline cancel 1
open_gate go; ended 2 3
control && job=2 || job=3
towline fetch $job . || give_up "the fetch failed"
ls
same "the user's forcing" "$(cat forcing* | grep -x original)" original
