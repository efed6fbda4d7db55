#!/bin/bash
# A driver submits a model and its analysis. The model fails, and both are rerun. CONTROL=1: the user submits the two.
. "$(dirname "$0")/../_lib/chains_lib.sh"
echo head >table
script model.sh <<<"if [ -e $top/gates/mended ]; then echo good >>table; else echo NaN >>table; touch CRASHED; exit 1; fi"
script analysis.sh <<<'cat table; ls CRASHED 2>/dev/null; true'
script driver.sh <<<'sbatch -d afterok:$(sbatch --parsable model.sh) analysis.sh'
if control; then
    submit -n 1 -- true >/dev/null
    model=$(submit model.sh)
    sed -i "2a #SBATCH -d afterok:$model" analysis.sh
    submit analysis.sh >/dev/null
else
    submit driver.sh >/dev/null
fi
ended 1 2 3
open_gate mended
towline rerun --failed 1-3 || give_up "the rerun was refused"
ended 4 5; show 2 3 4 5
same "the analysis read" "$(towline logs 5 | line)" 'head good'
