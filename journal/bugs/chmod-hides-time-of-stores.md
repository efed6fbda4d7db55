# A change of mode hides the time of earlier stores

**Fixed.** A model testing files found it. A restart file was filled through a mapping and made read-only, and came out newer than the next restart file.

A change of mode noted the disk's status, which had the stores' time, and kept the time that the job is shown. Nothing then saw that there had been a store, so the next cut dated it by the clock.
Such a call now asks the proxy to look first, as `stat` does, and both use one test of whether there has been a store. Where the kernel moves no time at a store, as for a page that is already dirty, Towline moves none either until the cut.

Test: `tests/files/test_writable_mappings.py`, `test_a_change_of_mode_does_not_hide_the_time_of_the_stores`.
