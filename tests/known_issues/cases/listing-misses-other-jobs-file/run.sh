#!/bin/bash
# A job gathers a folder with `find` after another has added to it. CONTROL=1: with a pattern.
. "$(dirname "$0")/../_lib/chains_lib.sh"
stand_ins
mkdir obs; echo 1 >obs/a
control && use='cat obs/*' || use='find obs -type f | sort | xargs cat'
sb -o out --wrap "$(gate made); $use" >/dev/null
ended "$(sb --wrap 'echo 2 >obs/b')"
open_gate made; drain; reasons
[[ $(states) = *FAILED* ]] || same "it read" "$(line <out)" '1 2'
