# ldconfig fails a Python model's success check

**Fixed.** A model testing recent fixes found it, in a build that was never released. A Python model looked up two libraries, `ctypes` ran the static `ldconfig` twice, and the job failed for two legs, since "Success" is among that program's bytes.

[Counting static legs](static-legs-pass-success-check.md) made it: every static program holds libc's messages. A static program now counts only if a shell starts it, perhaps through tools such as `timeout`. The first try let any such tool count as a shell, and so counted whatever Towline's own relay starts for a model. Matching whole words would not have helped, since "Success" is a whole message.
Static legs that a Python driver starts are not counted, as under `27477069`. A script that runs a Go tool twice, with a short text that is among its bytes, still fails with the remedy.

Test: `tests/end_to_end/test_success_of_scripts.py`, the row `./driver`.
