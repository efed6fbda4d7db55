#!/bin/bash
# glibc prints its last words for a tool that runs under `>log 2>log`, and the script goes on. CONTROL=1: `>log 2>&1`.
. "$(dirname "$0")/../_lib/scripts_one_machine.sh"
cc -xc - -o tool <<'END' || give_up "no compiler"
#include <stdio.h>
#include <stdlib.h>
int main(void) { void *volatile twice = malloc(8); puts("started"); fflush(0); free(twice); free(twice); }
END
cat >job.sh <<END
#!/bin/bash
#SBATCH -n 1
./tool >log 2>$(is_control && echo '&1' || echo log) || echo "went on"
END
run job.sh
[ "$status" = 0 ] && grep -qx 'went on' "$said" || wrong "the job failed"
right "the script went on"
