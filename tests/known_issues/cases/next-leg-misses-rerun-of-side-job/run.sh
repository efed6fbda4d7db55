#!/bin/bash
# A side job fails half way, and its rerun completes before the next leg is submitted. CONTROL=1: it does not fail.
. "$(dirname "$0")/../_lib/chains_lib.sh"
script post.sh <<<"echo half >mean.nc; [ -e $top/gates/mended ] || exit 1; echo whole >mean.nc"
script one.sh <<<'sbatch post.sh; sbatch two.sh'
script two.sh <<<"$(gate go); sbatch three.sh"
script three.sh <<<'cat mean.nc'
control && open_gate mended
submit one.sh >/dev/null; ended 1 2
open_gate mended
again=$(towline rerun 2 2>/dev/null) || exit 2; ended "$again"
open_gate go
ended 3 5; show 2 4 5
same "the third leg read" "$(towline logs 5 | line)" 'whole'
