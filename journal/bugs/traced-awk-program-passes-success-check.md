# A traced awk program passes the success check

**Fixed.** A model testing recent fixes found it, in a build that was never released. Under `set -x`, an awk program of several lines named the success text, and its trace completed the job after a blow-up.

[The narrower rule for traces](../verdicts-in-doubt.md) counts a line without a plus, but the shell marks only a command's first line. That rule had accepted this loss. A script that spells the text in a word of several lines is now judged like one under `set -v`. The shell walk's own tokens tell that, so no pattern was added.

Test: `tests/end_to_end/test_success_of_scripts.py`, the row that expects "a shell's trace".
