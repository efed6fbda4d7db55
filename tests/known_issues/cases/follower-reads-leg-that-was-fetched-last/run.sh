#!/bin/bash
. "$(dirname "$0")/../_lib/chains_lib.sh"
echo day0 >restart
script one.sh <<<'echo day1 >restart'; one=$(submit one.sh)
script two.sh "-d afterok:$one" <<<'echo day2 >restart'; two=$(submit two.sh); ended "$two"
order="$two $one"; control && order="$one $two"
for job in $order; do towline fetch "$job" . || exit 2; done
script three.sh "-d afterok:$two" <<<'cat restart'
three=$(submit three.sh); ended "$three"; show "$three"
same "the third job read" "$(towline logs "$three")" day2
