# A member's command has `"title = {label:quoted};"`, and the cell gets stray quotes, loses its `$5` and runs as code

**Found by** the tester of the journal's leads. The placeholder stands inside a longer string in double quotes. `run` exits 0. `warm run` becomes `'warm run'`, and the cell with a command in backticks becomes `'costs  RAN'`.

**Cause.** src/towline/client/placeholders.py:70 looks only at the two characters beside the placeholder.

**Fix.** `client/shell_quoting.py` follows quotes, substitutions, comments and here-documents through the text. A value is refused where its own quotes would not protect it.

Escaping the value for its place was considered, but `sh -c "model {a:quoted}"` needs the quotes that `echo "{a:quoted}"` must not have. The first form is still taken for a value that only has spaces.

**Test.** `tests/client/test_job_files.py`, `test_a_quoted_value_is_refused_wherever_its_quotes_do_not_count`.

**For users.** `{column:quoted}` inside a longer quoted string got stray quotes, and is now refused.
