#!/bin/bash
# Two members on one node each take the first free name in /dev/shm, by an exclusive create, and use only their own.
# CONTROL=1: the names have the job's id.
. "$(dirname "$0")/../_lib/chains_lib.sh"
control && own='.$SLURM_JOB_ID' || own=
script job <<END
set -C
for n in 0 1 2 3; do name=/dev/shm/${top##*/}$own.\$n; { echo \$1 >\$name; } 2>/dev/null && break; done
touch $top/gates/\$1
[ \$1 = second ] || $(gate end)
cat \$name; rm \$name
END
first=$(submit --env TOWLINE_WRITABLE="$top/gates" job first); await test -e "$top/gates/first"
ended "${second:=$(submit --env TOWLINE_WRITABLE="$top/gates" job second)}"
open_gate end; ended "$first"; show "$first" "$second"
same results "$(towline logs "$first") $(towline logs "$second")" 'first second'
