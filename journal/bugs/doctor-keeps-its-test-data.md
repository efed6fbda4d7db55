# `doctor` left its test data in the stores for a day

Found by a model testing the operator's tools.

**How it showed.** After 16 runs on stores of 200 MB, a submission was refused for room.

**Cause.** It opened an upload to measure the stores, and never closed it.

**Fix.** It withdraws that upload.

**Test.** `tests/site/test_doctor.py`, `test_its_test_data_does_not_stay_in_the_store`.
