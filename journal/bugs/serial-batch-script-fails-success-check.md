# A script with one serial model failed for having run two programs

**Fixed.** Found by a model testing the known bugs.

**How it showed.** `./model` alone in a script with directives failed the success check.

**Cause.** Only a session's leader was spared as the wrapper. Under a queue's directives that is Towline's starter, so the script's shell was counted.

**Fix.** The starter's child is the rank's first process too.

**Test.** `tests/end_to_end/test_success_of_scripts.py`. The earlier tests had used `sh -c`, which is never counted.
