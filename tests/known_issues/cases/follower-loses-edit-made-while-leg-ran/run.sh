#!/bin/bash
. "$(dirname "$0")/../_lib/chains_lib.sh"
printf 'dt=10\ncold\n' >namelist
control && sed -i s/10/5/ namelist
script one.sh <<<"$(gate go); sed -i s/cold/warm/ namelist"
one=$(submit one.sh); await is "$one" running
control || sed -i s/10/5/ namelist
script two.sh "-d afterok:$one" <<<'cat namelist'
two=$(submit two.sh); open_gate go; ended "$two"; show "$two"
is "$two" failed && field "$two" reason | grep -q namelist && exit 0
same "the second job read" "$(towline logs "$two" | line)" 'dt=5 warm'
