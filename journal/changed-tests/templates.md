# Changed tests: templates

Templates are now filled before a job is examined. So `tests/cli/test_rewording.py` meets the refusal of a cell before that of a variable, and its two checks have changed places. Both remain.

A model that did not write the newest of these changes found them as strict.
