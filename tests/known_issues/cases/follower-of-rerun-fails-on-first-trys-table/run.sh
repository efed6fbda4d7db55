#!/bin/bash
. "$(dirname "$0")/../_lib/chains_lib.sh"
echo head >table
script one.sh <<<"if [ -e $top/gates/mended ]; then echo good >>table; else echo NaN >>table; exit 1; fi"
one=$(submit one.sh); ended "$one"
control || towline fetch "$one" .
open_gate mended
again=$(towline rerun "$one" 2>/dev/null) || exit 2; ended "$again"; is "$again" completed || exit 2
script two.sh "-d afterok:$again" <<<'cat table'
two=$(submit two.sh); ended "$two"; show "$two"
same "the follower read" "$(towline logs "$two" | line)" 'head good'
