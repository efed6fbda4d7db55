# Under csh's tracing, `nice grep 'NORMAL END' log` passed the success check after a fatal error

**Fixed.** A model found it while testing [another fix](echo-is-taken-for-a-trace.md) against a real `tcsh`. `test_nor_does_one_from_which_csh_has_dropped_the_first_word` in `tests/pilot/test_traces.py` shows it.

**Cause.** A trace is known by [the command that it begins with](traced-check-shows-success.md). `tcsh` leaves `nice` and `nohup` out of its trace, and shows a command of `exec` a second time without that word.

**Fix.** The command after such a word marks a trace too.
