#!/bin/bash
# A script that never traces prints the success text, and also notes it in a file. CONTROL=1: it only prints it.
. "$(dirname "$0")/../_lib/chains_lib.sh"
note='echo "$CASE NORMAL END" >>status'
control && note=
script model.sh <<END
CASE=gyre
$note
echo "+++ \$CASE NORMAL END +++"
END
submit --success-text 'NORMAL END' model.sh >/dev/null; ended 1; show 1
is 1 completed
