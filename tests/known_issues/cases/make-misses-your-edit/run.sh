#!/bin/bash
. "$(dirname "$0")/../_lib/chains_lib.sh"
stand_ins
printf 'namelist: settings\n\tcp settings namelist\n' >Makefile
echo "viscosity=1" >settings; sleep 0.1; make -s || exit 2
build="make -s"; control && build="make -s -B"
script model.sh <<END
$(gate start)
$build && cat namelist >used
END
sb model.sh >/dev/null
sleep 1; echo "viscosity=2" >settings; sleep 1
open_gate start; drain
reasons; echo "the job used $(cat used); under Slurm it would have used viscosity=2"
[ "$(cat used)" = viscosity=2 ] || [ "$(states)" = FAILED ]
