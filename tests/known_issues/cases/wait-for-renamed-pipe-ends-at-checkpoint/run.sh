#!/bin/bash
# A reader waits in `open` of a named pipe, whose folder is then renamed. A checkpoint falls before the writer comes.
# CONTROL=1 leaves the folder's name alone.
. "$(dirname "$(realpath "$0")")/../_lib/scripts_one_machine.sh"
cat >job.sh <<END
#!/bin/bash
#SBATCH -n 1
mkdir staging && mkfifo staging/log
cat staging/log >copy &
for i in \$(seq 20); do sleep 0.1; done
folder=staging
$(is_control || echo 'mv staging running; folder=running')
for i in \$(seq 50); do sleep 0.1; done
timeout 5 sh -c "echo hello >\$folder/log"
wait
END
chmod +x job.sh
run --checkpoint-every 1s job.sh
[ "$status" = 0 ] && [ "$(cat copy)" = hello ] || wrong "the reader did not get the line"
right "the reader got the line"
