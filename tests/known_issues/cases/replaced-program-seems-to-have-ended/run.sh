#!/bin/bash
# A script asks `[ -e /proc/$!/exe ]` about a running program whose file it has replaced. CONTROL=1: it has not.
. "$(dirname "$0")/../_lib/scripts_one_machine.sh"
cp /bin/sleep model && cp /bin/true new || give_up "no sleep"
cat >job.sh <<END
#!/bin/bash
#SBATCH -n 1
./model 100 &
until grep -q board /proc/\$!/maps && readlink /proc/\$!/exe | grep -q model; do sleep 0.1; done
$(is_control || echo 'mv new model')
[ -e /proc/\$!/exe ] && echo "it runs" || echo "it has ended"
kill \$!
END
run job.sh
grep -qx 'it runs' "$said" || wrong "the running program was taken for ended"
right "it runs"
