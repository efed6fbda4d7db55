#!/bin/bash
. "$(dirname "$(readlink -f "$0")")/../_lib/scripts_one_machine.sh"
printf '#include <stdio.h>\n#include <unistd.h>\nint main(void) { printf("pid %%d\\n", getpid()); }\n' |
    cc -static -xc - -o tool || give_up "it needs a static C library"
cat >job.sh <<'X'
#!/bin/bash
#SBATCH -n 1
start() { ./tool & wait $!; echo pid $!; }
start
X
is_control && sed -i 's/^start$/start 2>\&1 | cat/' job.sh
run job.sh
[ "$status" = 0 ] && [ "$(grep -c ^pid "$said")" = 2 ] || give_up "the job failed"
[ "$(grep ^pid "$said" | uniq | wc -l)" = 1 ] && right "the script has the tool's id"
wrong "the script has another process's id"
