#!/bin/bash
#SBATCH --ntasks=@RANKS@
#SBATCH --output=leg.out
# One leg of a member. Each leg but the last submits the next, after the step that $SUBMITS_AFTER names.
set -e -o pipefail
shopt -s nullglob
leg=$(wc -l <legs)
echo "leg $leg" | tee -a legs
[ -z "$NOTES_AT" ] || export NOTES=$NOTES_AT/$MEMBER-leg$leg
turn=0
for width in $WIDTHS; do
    srun -n "$width" ./forced "$SEED" "$STEPS" "$(wc -l <hist.index)" | LC_ALL=C sort | md5sum
    cat restart.* "$FORCING/forcing.$((7 - leg))" | md5sum >>hist.index
    for file in put.*; do
        cat "$file" >>order.taken
        rm "$file"
    done
    if ((turn++ == SUBMITS_AFTER && leg + 1 < LEGS)); then
        sbatch --parsable --job-name="$MEMBER-leg$((leg + 1))" member.slurm >"order.next.$leg"
    fi
done
