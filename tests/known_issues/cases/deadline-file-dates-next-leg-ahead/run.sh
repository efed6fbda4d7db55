#!/bin/bash
# A leg dates a file ten minutes ahead, as a deadline, and the next leg asks whether that has passed.
# CONTROL=1: it lies an hour ahead.
. "$(dirname "$0")/../_lib/chains_lib.sh"
control && minutes=60 || minutes=10
script first.slurm <<<"touch -d '+$minutes minutes' deadline; sbatch next.slurm"
script next.slurm <<<'touch now; if [ now -nt deadline ]; then echo skipped; else echo computed; fi >result'
towline run first.slurm || give_up "the run"
same "the result" "$(cat result)" computed
