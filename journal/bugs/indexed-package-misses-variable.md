# A package from an index did not get a variable that looks like a secret

What was left of [package-variable-dropped](package-variable-dropped.md). `CASE_KEY` stayed behind, and the package took its default.

**Cause.** Python copies the environment at its start, so the check in `getenv` never saw the look-up.

**Fix.** If any variable is held back, each Python runs a few lines of the proxy's at its first listing of a folder after `os` is there, which comes before any
package's import. They give the dictionary behind `os.environ` a `__missing__` that calls `getenv` for such a name, so the job fails with the remedy, as a C
program's does. A program that searches a copy of its whole environment is not seen, in any language, since it asks for nothing.

**Tried and rejected.** Searching every imported package: cloud libraries name the usual tokens, so ordinary jobs would be refused. A `sitecustomize` on
`PYTHONPATH`: the job would see the variable, `-I` skips it, and it hides the user's own.

**Test.** `tests/programs/test_environment.py`, `test_a_secret_that_an_installed_package_looks_up_...`.
