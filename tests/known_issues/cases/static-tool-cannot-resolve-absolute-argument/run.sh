#!/bin/bash
# A static tool resolves `$PWD/wind.nc`, which it gets as an argument. CONTROL=1: it gets `wind.nc`.
. "$(dirname "$0")/../_lib/scripts_one_machine.sh"
echo 1 >wind.nc
cc -xc - -static -o locate <<'END' || give_up "no static C library"
#include <stdio.h>
#include <stdlib.h>
int main(int count, char **words) { return printf("result: %s\n", realpath(words[1], 0) ?: "absent") < 0; }
END
printf '#!/bin/bash\n#SBATCH -n 1\n./locate %swind.nc\n' "$(is_control || echo '$PWD/')" >job.sh
wanted=$(bash job.sh)
run job.sh
grep -qxF "$wanted" "$said" || wrong "the tool did not print: $wanted"
right "$wanted"
