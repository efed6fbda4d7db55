#!/bin/bash
# Two side jobs write one file, one after the other. CONTROL=1: the second has a dependency on the first.
. "$(dirname "$0")/../_lib/chains_lib.sh"
script quick.sh <<<'echo first >bias.nc'
script full.sh <<<"$(gate full); echo second >bias.nc"
script one.sh <<<"id=\$(sbatch --parsable quick.sh); sbatch $(control && echo '-d afterok:$id') full.sh; sbatch two.sh"
script two.sh <<<"$(gate two); sbatch three.sh"
script three.sh <<<'cat bias.nc'
submit one.sh >/dev/null; ended 1 2
open_gate full; ended 3
open_gate two; ended 4 5; show 5
is 5 failed || same "the third leg read" "$(towline logs 5 | line)" 'second'
