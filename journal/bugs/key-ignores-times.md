# A key ignored the times of what a job had read

**Found** by a model: after `touch`, a repeat of `cat ../forcing; date -r ../forcing` was given the old job. So was one that prints a directory's time.
The report also named inputs, but a test showed that their times had always counted, since they are part of the tree's hash.

**Fix.** Whatever times the job may have been shown are compared.

| What | Its times count |
|---|---|
| A regular file | After any use. Nearly every reader calls `fstat`, so nothing tells `cat` from `gzip`, which writes the time into its output. The change time counts too, where the job saw the real file. |
| A directory or a link | Only if `stat`, `fstat` or `statx` showed it, which `native/image/dates.c` reports. A listing begins with `fstat`. |
| What went with a job that has not ended | Always, but for `ld.so.cache` and `__pycache__`. |

A home or a project's folder changes all day, and three ordinary things examine such folders only for their kind or for a cache. These are not reported:

- A walk from the root, as `/a`, `/a/b`, `/a/b/c` in a row. Bash makes one at its start, and so does Python's `realpath`.
- Python's import, known by the module that calls. It examines the script's folder, where a list of job ids often lies.
- `/`, `/tmp`, `/var/tmp` and `/dev/shm`, which describe the machine.

| Option that lost | Why |
|---|---|
| Count the time of every directory in the record, with no C | The record of a plain Python job had the script's folder three times, so saving the ids there would refuse the retry. It had no folder above the inputs, so `date -r ..` would still pass. |
| Show a job with a key fixed times | `ls -t` and `make` would silently differ from a run without a key. |

**The price.** A driver that writes an outside file again with the same bytes is now refused, as it always was for an input. The message names the file.

**Limits.** A program that prints the times of exactly `/a`, `/a/b` and so on in a row looks like a walk. Until a sent job has examined it, the time of an unnamed folder from which single files went, such as a home, does not count.

**A mistake on the way.** The first version asked `dlsym` whether the caller was Python. Bash then hung at its start. Presumably glibc examines a locale's folder while it holds a lock that `dlerror` needs: asking a weak symbol first ended the hang.

**Tests.** `tests/cli/test_keys_and_times.py`, and `test_keys_at_random.py` now changes times. Two tests in `test_keys.py` wrote a file again and expected a repeat to pass. One now leaves the file alone, and the other swaps its folder.
