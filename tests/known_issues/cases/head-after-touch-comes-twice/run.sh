#!/bin/bash
# Two jobs each make a missing table with `touch`, write its head, and append a row. CONTROL=1: no `touch`.
. "$(dirname "$0")/../_lib/chains_lib.sh"
stand_ins
control && make=: || make='touch table'
start="[ -f table ] || { $make; echo head >>table; }"
second=$(sb --wrap "$(gate go); $start; echo b >>table")
ended "$(sb --wrap "$start; echo a >>table")"
open_gate go; ended "$second"; drain; reasons
same heads "$(grep -c head table)" 1 || [[ $(states) = *FAILED* ]]
