#!/bin/bash
# Each leg's side job packs the state in place, and the first leg's runs late. CONTROL=1: the second leg has none.
. "$(dirname "$0")/../_lib/chains_lib.sh"
script pack.sh <<END
[ \$1 != 1 ] || { $(gate slow); }
sed -i 's/ raw//' state
END
script one.sh <<<'echo year1 raw >state; sbatch pack.sh 1; sbatch two.sh'
script two.sh <<<"echo year2 raw >state; sbatch $(control && echo '-n 1 --wrap true' || echo pack.sh 2); sbatch three.sh"
script three.sh <<<"$(gate three); sbatch four.sh"
script four.sh <<<'cut -c1-5 state'
submit one.sh >/dev/null; ended 1 3 4
open_gate slow; ended 2
open_gate three; ended 5 6; show 6
same "the last leg read" "$(towline logs 6)" year2
