#!/bin/bash
# A static launcher sets LD_LIBRARY_PATH and starts a program without MPI. CONTROL=1: the launcher is dynamic.
. "$(dirname "$0")/../_lib/scripts_one_machine.sh"
mkdir lib
command -v busybox >/dev/null || give_up "no busybox"
run -n 1 -- sh -c "$(is_control || echo busybox) env LD_LIBRARY_PATH=\$PWD/lib /bin/echo result 7 | cat"
grep -q "^result 7" "$said" && right "the program ran"
wrong "the program could not start"
