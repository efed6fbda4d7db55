#!/bin/bash
# The user saves a failed job's output to look at it, and reruns the job, which writes that file with `cp` and never reads it.
# CONTROL=1: it is saved under another name.
. "$(dirname "$0")/../_lib/chains_lib.sh"
script job <<<"date +%N >draft; cp draft result; test -e $top/gates/mended"
ended "${first:=$(submit job)}"
control && name=seen || name=result
towline cat "$first" result >$name
open_gate mended
again=$(towline rerun "$first") || give_up rerun
towline wait "$again"
same status $? 0
