# A leg cannot deliver a name that an earlier leg has removed

Found by earlier testing, and listed as a known issue of `1d6c495b`.

**How it showed.** Leg 1 delivered `hist`, and leg 2 removed it, which leaves the delivered copy. Leg 3 made `hist` with other content, and
stayed `paused`.

**Cause.** A job could replace only a file that it started with.

**Fix.** It may also replace one if its inputs' history ends with that path's removal, and a list shows that one of its earlier jobs
delivered this very content for the same user. That must have been after the chain's submission, since another deployment may have used the
id. The old version stays readable in `earlier-jobs`. A removal that a long chain's history has forgotten still leaves the job waiting.

**Test.** `tests/store/test_delivery_heirs.py`: `test_a_leg_makes_anew_only_a_file_that_its_own_chain_has_delivered_and_removed`.
`tests/end_to_end/test_delivered_names.py`.
