#!/bin/bash
. "$(dirname "$0")/../_lib/chains_lib.sh"
script one.sh <<<"echo row >hist.part; echo ready; $(gate go); mv hist.part hist.1"
one=$(submit one.sh)
is_ready() { towline logs "$one" 2>/dev/null | grep -q ready; }
await is_ready; towline checkpoint "$one" || exit 2
control || towline fetch "$one" . || exit 2
open_gate go; ended "$one"
script two.sh "-d afterok:$one" <<<'ls hist.*'
two=$(submit two.sh); ended "$two"; show "$two"
same "the follower found" "$(towline logs "$two" | line)" hist.1
