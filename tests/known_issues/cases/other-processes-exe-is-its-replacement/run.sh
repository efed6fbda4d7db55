#!/bin/bash
# A program is replaced while it runs, and another process reads its `exe`. CONTROL=1: it is not replaced.
. "$(dirname "$0")/../_lib/chains_lib.sh"
cp /bin/sleep model; cp /bin/true new
cat >job.sh <<END
./model 100 &
until readlink /proc/\$!/exe | grep -q model; do sleep 0.1; done
$(control || echo mv new model)
cmp -s /proc/\$!/exe /bin/sleep; echo \$?
kill \$!
END
compared=$(timeout 100 towline run -n 1 -- bash job.sh) || give_up "the job failed"
echo "cmp exited with $compared"
[ "$compared" != 1 ]
