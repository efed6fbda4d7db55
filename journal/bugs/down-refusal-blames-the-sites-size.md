# `pilots` showed a request as refused since the site "has only 2 nodes"

A lead from a model that ran `down` and `up` at a `local` site.

**Cause.** The request is made during `down`, for a successor to the pilot that was given notice. It has to be refused, but the check of the site's size came first. No job was held up.

**Fix.** The refusal names `down`.

**Test.** `test_a_request_that_down_refuses_...` in `tests/cli/test_homes.py`.
