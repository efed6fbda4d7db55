#!/bin/bash
# A job writes down a folder's names after another has removed one. CONTROL=1: it reads the files too.
. "$(dirname "$0")/../_lib/chains_lib.sh"
stand_ins
mkdir obs; echo 1 >obs/a; echo 2 >obs/b
control && use='cat obs/* >/dev/null' || use=:
sb --wrap "$(gate removed); ls obs/* >list; $use" >/dev/null
ended "$(sb --wrap 'rm obs/b')"
open_gate removed; drain; reasons
[[ $(states) = *FAILED* ]] || same "it listed" "$(line <list)" obs/a
