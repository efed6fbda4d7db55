#!/bin/bash
# The user adds a match of a pattern whose variable comes from the environment. CONTROL=1: the script sets it.
. "$(dirname "$0")/../_lib/chains_lib.sh"
stand_ins
mkdir obs; echo 1 >obs/ctl_a
control && first=CASE=ctl || first=:
CASE=ctl sb -o out --wrap "$first; $(gate added); cat obs/\${CASE}_*" >/dev/null
sleep 0.2; echo 2 >obs/ctl_b; sleep 0.2
open_gate added; drain; reasons
[[ $(states) = FAILED ]] || same "it read" "$(line <out)" '1 2'
