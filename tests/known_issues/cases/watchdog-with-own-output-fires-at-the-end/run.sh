#!/bin/bash
. "$(dirname "$(readlink -f "$0")")/../_lib/scripts_one_machine.sh"
cat >job.sh <<'X'
#!/bin/bash
#SBATCH -n 1
touch log
tail -f log | perl -e 'while (<>) { last if /NaN/ } unlink "restart"' >notes &
srun sh -c 'echo fine; echo state >restart' >>log
sleep 1
X
is_control && sed -i /^tail/d job.sh
run --output "$top/out" job.sh
[ "$status" = 0 ] || give_up "the job failed"
[ -e "$top/out/restart" ] && right "the restart file is there"
wrong "the job completed without its restart file"
