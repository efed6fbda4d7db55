# With no fault, `srun` now and then said that it could not reach its proxy, and killed the model

**Found by** a model testing under stress, about once in 1.7 million lines of output.

**Cause.** The proxy sends its answer and closes at once. Linux looks at a seqpacket socket's queue and then at its shutdown, with no lock between, so it can
report the end while the answer is queued. The tester saw that in a separate program. That the launcher's failures were this race is inferred: an injected early end gave the same words.

**Fix.** `native/launcher/asking.h` believes only a second report of the end, for the launchers and for `sbatch` and its relatives. By then the shutdown has been seen,
so the message is in the queue if there is one. Letting the launcher hang up first was no option, since the proxy's hang-up is how a waiting launcher hears of news.

**Other readers** of such sockets were read for the same mistake. `model.c` waits for the end itself. The peers of the router's and the rank parent's sockets
close only when they exit, which ends the incarnation anyway. A launcher that was restored from an earlier release's image keeps the race until its step ends.

**Not done.** A launcher whose proxy really hangs up without an answer still exits 1, and does not break the incarnation. No way to bring that about with a living proxy is known.

**Test.** `tests/pilot/test_step_flags.py::test_a_stand_in_gets_its_answer_although_the_socket_first_reports_its_end`.
