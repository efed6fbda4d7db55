#!/bin/bash
# The user makes a file and puts it to a leg, which acts on it and removes it. The next leg tests for it too. CONTROL=1: it is made elsewhere.
. "$(dirname "$0")/../_lib/chains_lib.sh"
script leg <<'END'
[ $1 != 1 ] || until [ -e DUMP ]; do sleep 0.2; done
if [ -e DUMP ]; then echo state >dump.$1; rm DUMP; fi
[ $1 = 2 ] || sbatch -d afterok:$SLURM_JOB_ID leg 2
END
control && file=$top/DUMP || file=DUMP
first=$(submit leg 1)
await is "$first" running
touch "$file" && towline put "$first" "$file" || give_up "no put"
ended "$first" $((first + 1))
towline wait "$first" $((first + 1))
same "the status of wait" $? 0
