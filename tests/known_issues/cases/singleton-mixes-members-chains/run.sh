#!/bin/bash
# Members with templates each submit their next leg with singleton. CONTROL=1: with afterok on their own id.
. "$(dirname "$0")/../_lib/chains_lib.sh"
echo 'member{member}' >namelist
control && dependency='afterok:$SLURM_JOB_ID' || dependency=singleton
script leg.sh '-J gyre' <<END
cat namelist >>series
[ -e started ] || sbatch -d $dependency leg.sh
touch started
END
submit --array 1-2 --template namelist leg.sh >/dev/null
ended 1 2 3 4; show 3 4
got=$(for job in 3 4; do towline cat $job series | line; done | sort | paste -sd,)
same "the members' series" "$got" 'member1 member1,member2 member2'
