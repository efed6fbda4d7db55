#!/bin/bash
# A job gathers a folder through a list of names after another has added to it. CONTROL=1: through a pipe.
. "$(dirname "$0")/../_lib/chains_lib.sh"
stand_ins
mkdir obs; echo 1 >obs/a
control && use='find obs -type f | sort | xargs cat' || use='find obs -type f | sort >list; xargs cat <list'
sb -o out --wrap "$(gate made); $use" >/dev/null
ended "$(sb --wrap 'echo 2 >obs/b')"
open_gate made; drain; reasons
[[ $(states) = *FAILED* ]] || same "it read" "$(line <out)" '1 2'
