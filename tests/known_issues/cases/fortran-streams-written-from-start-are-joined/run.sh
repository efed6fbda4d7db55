#!/bin/bash
# Two members each open one new file at its end, and write it from its first byte. CONTROL=1: they open it plainly.
. "$(dirname "$0")/../_lib/chains_lib.sh"
control && position= || position=", position='append'"
cat >"$top/model.f90" <<END
character(8) member
call getarg(1, member)
open(10, file='diag.txt', access='stream', form='formatted'$position); write(10, '(a)', pos=1) trim(member)
end
END
gfortran "$top/model.f90" -o model || give_up "no gfortran"
stand_ins
first=$(sb --wrap "$(gate submitted); ./model a")
second=$(sb --wrap "$(gate first); ./model b")
open_gate submitted; ended "$first"
open_gate first; ended "$second"
drain; reasons
[[ $(states) = *FAILED* ]] || same "the file" "$(line <diag.txt)" b
