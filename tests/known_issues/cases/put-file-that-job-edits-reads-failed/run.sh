#!/bin/bash
. "$(dirname "$0")/../_lib/chains_lib.sh"
stand_ins
echo "dt=900 leg=1" >namelist
edit="sed -i s/leg=1/leg=2/ namelist"; control && edit=true
script model.sh <<END
touch ready; $(gate next)
$edit
cat namelist >used
END
job=$(sb model.sh) || exit 2
await towline cat "$job" ready >/dev/null 2>&1
echo "dt=600 leg=1" >namelist && towline put "$job" namelist || exit 2
open_gate next; drain
reasons; head used namelist*
same "the job's state" "$(states)" COMPLETED
