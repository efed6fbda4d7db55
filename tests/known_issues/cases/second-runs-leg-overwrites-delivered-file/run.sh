#!/bin/bash
# Two experiments deliver a file of one name to one folder. CONTROL=1: the user submits the model, and not a driver.
. "$(dirname "$0")/../_lib/chains_lib.sh"
mkdir "$top/archive"
for experiment in first second; do
    mkdir "$top/$experiment" && cd "$top/$experiment" || exit 2
    script model.sh <<<"echo $experiment experiment >history.nc"
    script driver.sh <<<'sbatch model.sh'
    control && start=model.sh || start=driver.sh
    timeout -k 10 20 towline run --deliver "*.nc:local:$top/archive" $start
    echo "the $experiment run exited with $?"
    [ -e "$top/archive/history.nc" ] || give_up "nothing was delivered"
done
same "the delivered file" "$(cat "$top/archive/history.nc")" 'first experiment'
