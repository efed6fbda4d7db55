#!/bin/bash
# The first of two legs that are an array with %1 is branched. CONTROL=1: the array has no limit.
. "$(dirname "$0")/../_lib/chains_lib.sh"
control && limit= || limit=%1
script leg.sh "--array=1-2$limit" '-o log' <<<"echo started; $(gate go); cat forcing"
submit leg.sh >/dev/null
has_started() { towline cat 1 log 2>/dev/null | grep -q started; }
await has_started
towline checkpoint 1 || give_up "no checkpoint"
echo 'perturbed{member}' >"$top/forcing.in"
towline branch 1 --array 1-2 --template "$top/forcing.in:forcing" >/dev/null 2>&1 || give_up "no branch"
sleep 3; show 3 4
! field 4 reason | grep -q 'waits for job 3'
