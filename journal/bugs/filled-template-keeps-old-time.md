# Members ran with another member's values, since a filled template kept the template's time

Found by a model testing scientists' programs. Python took a `__pycache__` of another member's `config.py` for current, and `make` did not rebuild. Every
member of an array completed with one value.

**Cause.** The filled file was stored with the template's modification time.

**Fix.** The nodes give it the time of the job's placement, or one just after the newest input if that is later. A join now tells an untouched template by
its content, as a fetch does.

**Not chosen.** Stamping it at submission changes the inputs' hash, so a true repeat under a key would be refused. It would also be older than the files that
`--input-from` adds later. A time derived from the other inputs alone can fall in the same second for two jobs, and Python compares whole seconds.

**Test.** `test_a_filled_template_is_newer_than_what_was_made_from_another_members` in `tests/cli/test_needs.py`.
