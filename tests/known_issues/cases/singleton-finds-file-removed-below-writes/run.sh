#!/bin/bash
. "$(dirname "$0")/../_lib/chains_lib.sh"
mkdir "$top/inbox"; echo 1 >"$top/inbox/day1"
script take.sh '-d singleton' <<<"for f in \$(ls $top/inbox); do echo \$f >>taken; rm $top/inbox/\$f; done; cat taken"
one=$(submit --writes "$top/inbox" take.sh); ended "$one"
control || towline fetch "$one" . || exit 2
two=$(submit --writes "$top/inbox" take.sh); ended "$two"; show "$two"
same "the two jobs took" "$(towline logs "$two" | line)" day1
