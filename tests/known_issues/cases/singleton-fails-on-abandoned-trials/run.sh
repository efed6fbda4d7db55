#!/bin/bash
. "$(dirname "$0")/../_lib/chains_lib.sh"
name=gyre; control && name=trial
script model.sh "-J $name" <<<'echo "job $SLURM_JOB_ID blew up" >error.txt; exit 1'
for _ in 1 2; do ended "$(submit model.sh)"; done
script model.sh '-J gyre' <<<'echo day1 >restart'
towline run model.sh || exit 2
script model.sh '-J gyre' '-d singleton' <<<'cat restart'
next=$(submit model.sh); ended "$next"; show "$next"
same "the next job read" "$(towline logs "$next" | line)" day1
