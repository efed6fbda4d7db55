#!/bin/bash
. "$(dirname "$0")/../_lib/chains_lib.sh"
echo head >table; echo dt=10 >namelist
script one.sh <<<'echo row1 >>table; echo dt=20 >>namelist'
one=$(submit one.sh); ended "$one"; wanted='head row1 dt=10 dt=20'
towline fetch "$one" ../results || exit 2
control || { cp ../results/table .; echo dt=5 >namelist; wanted='head row1 dt=5'; }
script two.sh "-d afterok:$one" <<<'cat table namelist'
two=$(submit two.sh); ended "$two"; show "$two"
same "the second job read" "$(towline logs "$two" | line)" "$wanted"
