#!/bin/bash
. "$(dirname "$(readlink -f "$0")")/../_lib/scripts_one_machine.sh"
printf '#!/bin/sh\necho BLEW UP\n' >model; chmod +x model
passed=
try() {
    { printf '#!/bin/bash\n#SBATCH -n 1\n'; cat; } >job.sh
    is_control && sed -i 's/ -x/ +x/' job.sh
    echo "== $1"
    run --success-text "NORMAL END" job.sh
    [ "$status" = 0 ] && passed="$passed $1" || refused_for "NORMAL END" || give_up "the job failed for another reason"
    rm -f log slurm-*.out leg.job
}
try trap <<'X'
set -x
trap 'grep -q "NORMAL END" log && touch ok; true' EXIT
srun ./model >log
X
try bash-c <<'X'
srun bash -x -c './model >log; grep -q "NORMAL END" log && touch ok; true'
X
try eval <<'X'
set -x
check="grep -q 'NORMAL END' log"
srun ./model >log
if eval "$check"; then touch ok; fi
X
try made-script <<'X'
cat >leg.job <<'EOF'
srun ./model >log
if grep -q 'NORMAL END' log; then touch ok; fi
EOF
bash -x leg.job
X
[ -z "$passed" ] && right "every job failed"
wrong "the model blew up, and the job completed:$passed"
