# `--input-from` replaced a filled template

Found by a model testing storage and the control plane. Every member of an ensemble ran with the spin-up's values, and
completed.

**Cause.** The join put a given file over whatever was at its path.

**Fix.** A path that a template filled is kept.

**Test.** `test_a_filled_template_stays_...` in `tests/cli/test_needs.py`.
