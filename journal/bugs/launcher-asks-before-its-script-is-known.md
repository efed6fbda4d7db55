# A script that began with `srun` could cost a restart

**Seen.** In 1 of 16 random scripts, on a machine at a load of 80: "a launcher could not be served: KeyError(0)".

**Cause.** The script ran and called its launcher before the rank parent's report of that script's start had reached the proxy.

**Fix.** The proxy answers a launcher only once it knows the launcher's script.

**Test.** `tests/pilot/test_random_scripts.py`, by chance. It was checked by hand with a delay of a second before that report is acted on.
