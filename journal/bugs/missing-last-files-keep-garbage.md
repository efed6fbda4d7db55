# Stores keep unneeded chunks for an ended job whose last files are gone

Found by the simulation, in 4 of 400 new seeds: 920097, 920135, 920270 and 920390. Each has a failed job whose last files were destroyed before they counted.
All four pass before the fix of [unmounted-store-deletes-failed-jobs-files](unmounted-store-deletes-failed-jobs-files.md).

**Open, as that fix's price.** Such files stay listed in case their disk comes back, so what is left of them is kept, and a missing manifest may have named any older chunk.
The checker allows that for a checkpoint or an output that has counted, and not for these. It was left as strict as it is. Letting them go after a time would be
a timer that deletes an only copy. No fix was tried.

**Test.** `tests/known_issues/test_outages.py`. It rests on its seed.
