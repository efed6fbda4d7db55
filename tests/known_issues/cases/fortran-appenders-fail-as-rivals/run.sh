#!/bin/bash
# Members in Fortran each add a row to a new table. CONTROL=1: the shell appends what they print.
. "$(dirname "$0")/../_lib/chains_lib.sh"
cat >"$top/row.f90" <<'END'
character(20) :: member, path
call get_environment_variable('SLURM_ARRAY_TASK_ID', member)
call get_command_argument(1, path)
n = merge(6, 10, path == '')
if (n == 10) open (n, file=path, position='append')
write (n, '(2a)') 'member-', trim(member)
end
END
gfortran "$top/row.f90" -o row || give_up "no compiler"
stand_ins
control && add='./row >>table' || add='./row table'
sb -a 1-3 --wrap "sleep \$SLURM_ARRAY_TASK_ID; $add"
drain; reasons; ls
same "states and rows" "$(states) $(sort table | line)" "COMPLETED COMPLETED COMPLETED member-1 member-2 member-3"
