#!/bin/bash
# Two members each open one new file at its end, rewind it and write it. CONTROL=1: they open it plainly.
. "$(dirname "$0")/../_lib/chains_lib.sh"
control && position= || position=", position='append'"
cat >"$top/model.f90" <<END
character(8) member
call getarg(1, member)
open(10, file='diag.txt'$position); rewind(10); write(10, '(a)') trim(member)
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
