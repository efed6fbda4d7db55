# A retired site ended every chain that had named it

**Fixed.** A model testing the operator's tools found it. The next leg failed with "there is no site", though another of its sites was there.

**Cause.** Reruns and branches each passed over unknown sites in their own words, and a next leg did not.

**Fix.** All three use `sites_left`.

**Test.** `test_a_next_leg_passes_over_a_site_that_has_been_retired` in `tests/coordinator/test_queue_calls.py`.
