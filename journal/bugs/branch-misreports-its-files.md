# A completed branch can say that its files were not placed, although they were

Found by the simulation. A branch's first incarnation lost its pilot, and the coordinator then lost its disk three times before the second ran.

**How it showed.** "namelist is not placed: the job ended first", with the put in the job's output.

**Cause,** as the code then stood. The lost disks were a wrong guess. The lead's site was out of reach, so its `Exited` came through another site, ahead of `EventsTaken`, and the coordinator took the tied put for missed. A cut that overtook the report would likewise have shown a refused put as done.

**Fix.** The reports of a cut, an exit and a termination carry what became of the last events.

**Test.** `test_an_end_that_overtakes_the_report_of_a_signal_shows_that_it_came` in `tests/coordinator/test_signals.py`.
