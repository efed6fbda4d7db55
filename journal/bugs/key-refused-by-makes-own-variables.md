# A repeat under a key was refused after `make -k`, or from another terminal

Found by a model testing the clients.

**Cause.** Every variable that goes with a job counted in its id.

**Fix.** Those that only describe the call are left out of the id: the terminal's, `make`'s, systemd's and a workflow's try. A repeat also sends the id as older
clients made it.

**Not chosen.** Leaving them behind. Programs read `TERM`, and a `make` inside the job reads `MAKEFLAGS`.

**Test.** `tests/cli/test_keys.py`, `test_a_repeat_may_come_from_another_terminal_...` and the next.
