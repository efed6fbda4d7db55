#!/bin/bash
# A rank's wrapper suspends a tool that is linked to MPI, while its model works for 70 s. CONTROL=1: it does not suspend it.
. "$(dirname "$0")/../_lib/leads_lab.sh"
mpicc.mpich -I"$case_dir/../_lib" model.c -o model || give_up "no compiler"
mpicc.mpich -include unistd.h -include mpi.h -xc - -o monitor <<<'int main(int n, char **words) { MPI_Initialized(&n); sleep(3); }' || give_up "no compiler"
is_control && signal=CONT || signal=STOP
cat >wrapper.sh <<END
#!/bin/bash
./monitor &
sleep 1; kill -$signal \$!
"\$@"
kill -CONT \$!; wait; echo done
END
chmod +x wrapper.sh
job=$(towline submit -n 1 -- ./wrapper.sh ./model </dev/null 2>/dev/null) || give_up "submit"
is_blamed() { towline history "$job" | grep -q 'a signal has kept monitor suspended'; }
is_decided() { is_blamed || [[ $(state_of "$job") =~ completed|failed ]]; }
await 140 is_decided || give_up "the job did not end"
towline history "$job" | cut -c1-300
is_blamed && exit 1
[ "$(state_of "$job")" = completed ] || towline history "$job" | grep -q 'cannot be checkpointed' || give_up "it failed for another cause"
