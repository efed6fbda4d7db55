# site-command-changes-at-move

Found by a model that ran the known bugs. A site's tool was another release after a move.

**Cause.** Programs were never compared.

**Fix.** Compilers, interpreters and programs outside the system's folders and the site's `PATH` are compared at `exec`. Comparing all was rejected: a `mkdir` run by `system` differs between any two distributions. The standard commands now travel, and so [the rest are compared too](../sites-commands.md).

**Test.** `tests/end_to_end/test_submitters_files.py`.
