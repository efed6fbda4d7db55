# After a restart, MPICH's own handler took a signal that was meant for the program

Found by the property test of signals, in one of nine seeds, before any release. The signal was sent as the job went back to its start. It was delivered, and the
program never noted it.

**Wrong guess.** That `SigCgt` in `/proc` shows whether the program is ready, so that no clock is needed.

**Cause.** `MPI_Init` installs a handler for SIGUSR1, also under `mpiexec.mpich`: `SigCgt` gains 0x200. The program set its own 0.2 s later.

**Options.** The shim could ignore the signal in the place of MPICH's handler, but children would inherit that, and a shell cannot trap a signal that was ignored
when it began. Telling the two handlers apart takes a read of the rank's memory, and would not help a script that traps the signal while its model starts up.

**Fix.** In a job's first 5 minutes, such a signal also waits until the lost work is done again. The look at the handlers stays, for a restart that is slower.

**Test.** `tests/end_to_end/test_events_at_random.py`, and `test_a_signal_whose_cut_is_lost_...` in `tests/coordinator/test_signals.py`.
