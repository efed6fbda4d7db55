# A package from an index does not get a variable that looks like a secret

What is left of [package-variable-dropped](package-variable-dropped.md).

**Open.** Python copies the environment at its start, so the check in `getenv` never sees the look-up. Searching every imported package would refuse
ordinary jobs, since cloud libraries name the usual tokens. A hook in `os.environ` has not been tried.

**Test.** `tests/known_issues/test_programs.py`.
