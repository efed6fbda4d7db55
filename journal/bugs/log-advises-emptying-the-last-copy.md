# A coordinator with empty records advised emptying the stores that held the real ones

A model testing the operator's procedures found the log misleading before `adopt-records`. Another showed the worst line on the coordinator's state alone: on real
daemons it takes a probe that reaches a late store before its mirror is asked, or three replicas on wrong paths.

**Cause.** A store that refuses a coordinator's records says that it needs an empty `path`. That was logged even if those records had no id, and had halted or were still
waiting for the mirrors. The refusal that names `adopt-records` also listed the stores in the order of their answers, so it was logged anew several times a second.

**Fix.** Such records log only that the data belongs to other records. The stores are listed in the order of `deployment.toml`.

**Test.** `test_records_that_may_be_the_wrong_ones_do_not_advise_emptying_a_store` in `tests/coordinator/test_whose_records.py`.
