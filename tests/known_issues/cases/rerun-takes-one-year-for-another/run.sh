#!/bin/bash
# A driver submits one script for two years. The user fetches both, removes the first, and reruns the driver.
# CONTROL=1: none is removed.
. "$(dirname "$0")/../_lib/chains_lib.sh"
script post.slurm <<<'echo "row$YEAR" >>table.$YEAR'
script driver.slurm <<<'for year in 1 2; do sbatch --export=ALL,YEAR=$year post.slurm; done'
echo head | tee table.1 >table.2
submit driver.slurm >/dev/null
fetch() { for job in "$@"; do ended "$job" && towline fetch "$job" . || give_up "the fetch of $job"; done; }
fetch 1 2 3
control || towline remove 2 || give_up "the removal"
towline rerun 1 >/dev/null 2>&1 || give_up "the rerun"
fetch 4 6 5
echo "job 5, of year 1, repeats $(field 5 rerun_of); job 6, of year 2, repeats $(field 6 rerun_of)"
same "the second year's table" "$(line <table.2)" "head row2"
