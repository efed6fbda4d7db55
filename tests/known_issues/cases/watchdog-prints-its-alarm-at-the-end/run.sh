#!/bin/bash
. "$(dirname "$(readlink -f "$0")")/../_lib/scripts_one_machine.sh"
cat >job.sh <<'X'
#!/bin/bash
#SBATCH -n 1
touch log
tail -f log | awk '/NaN/ { exit } END { print "blew up" }' >notes &
srun echo fine >>log
sleep 1
X
is_control && sed -i /^tail/d job.sh
run --output "$top/out" job.sh
[ "$status" = 0 ] || give_up "the job failed"
[ -s "$top/out/notes" ] && wrong "the notes have an alarm"
right "the notes are empty"
