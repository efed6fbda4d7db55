#!/bin/bash
# Two ranks deadlock, each beside a thread that only sleeps. CONTROL=1: they ask for MPI_THREAD_FUNNELED.
. "$(dirname "$0")/../_lib/leads_lab.sh"
is_control && level=FUNNELED || level=MULTIPLE
mpicc.mpich -pthread -DLEVEL=MPI_THREAD_$level model.c -o model || give_up "no compiler"
job=$(towline submit -n 2 --fail-if-stuck 10s -- ./model </dev/null 2>/dev/null) || give_up "submit"
is_running() { [ "$(state_of "$job")" = running ]; }
await 60 is_running || give_up "the job did not start"
towline wait "$job" --timeout 30s 2>&1 | cut -c1-200 | tee "$top/said"
is_running && { echo "the deadlocked job still runs"; exit 1; }
grep -q 'no progress' "$top/said" || give_up "the job ended for another cause"
