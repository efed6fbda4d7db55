#!/bin/bash
# deaa6be6 takes a whole-node script whose called script starts a rank for each core. The upgrade comes before that step.
# CONTROL=1: the job is submitted after the upgrade.
here=$(dirname "$(readlink -f "$0")")
. "$here/../_lib/chains_lib.sh"
. "$here/../_lib/known_release.sh"
[ "$(nproc)" -gt 1 ] || give_up "it needs two cores"
printf '#!/bin/bash\n#SBATCH --nodes=1 --exclusive\n%s\n./model.sh\n' "$(gate upgraded)" >job.sh
printf '#!/bin/bash\nmpiexec -n $(nproc) echo a rank\n' >model.sh && chmod +x model.sh
"$old" init >/dev/null 2>&1 && "$old" up >/dev/null 2>&1 || give_up "the old release did not start"
if ! control; then
    job=$("$old" submit job.sh 2>/dev/null) && "$old" hold "$job" >/dev/null 2>&1 || give_up "the old release did not take the job"
fi
{ "$old" down && towline up; } >/dev/null 2>&1 || give_up "the upgrade failed"
if control; then job=$(submit job.sh); else towline release "$job" >/dev/null 2>&1; fi
open_gate upgraded
ended "$job"
show "$job"
ranks=$(towline logs "$job" | grep -cx 'a rank')
echo "its step had $ranks ranks, on a machine of $(nproc) cores"
is "$job" failed || [ "$ranks" -gt 1 ]
