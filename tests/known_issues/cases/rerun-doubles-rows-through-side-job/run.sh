#!/bin/bash
# Each leg appends a row and submits a side job. The user fetches each job, reruns the chain, and fetches its last job.
# CONTROL=1: of the first try too, only the last job is fetched.
. "$(dirname "$0")/../_lib/chains_lib.sh"
script leg.slurm <<'EOF'
n=$(($(cat n) + 1)); echo $n >n; echo "row$n" >>table
sbatch --export=ALL,YEAR=$n post.slurm
sleep 1
[ $n -ge 3 ] || sbatch leg.slurm
EOF
script post.slurm <<<'echo $YEAR >mean.$YEAR'
echo 0 >n && echo head >table
submit leg.slurm >/dev/null
ended 1 2 3 4 5 6
for job in $(control || seq 5) 6; do towline fetch "$job" . || give_up "the fetch of $job"; done
towline rerun 1 >/dev/null 2>&1 || give_up "the rerun"
ended 7 8 9 10 11 12
towline fetch 12 .
same "the table" "$(line <table)" "head row1 row2 row3"
