#!/bin/bash
# Two jobs share a cache under flock, and one waits while the other builds it. CONTROL=1: it polls for the lock.
. "$(dirname "$0")/../_lib/chains_lib.sh"
mkdir "$top/cache"
build="sh -c '[ -e $top/cache/made ] || sleep 20; touch $top/cache/made'"
line="flock $top/cache/lock $build"
control && line="until flock -n $top/cache/lock $build; do sleep 1; done"
submit -n 1 --array 1-2 --fail-if-stuck 6s --env "TOWLINE_WRITABLE=$top/cache" -- sh -c "$line" >/dev/null
ended 1 2; show 1 2
is 1 completed && is 2 completed
