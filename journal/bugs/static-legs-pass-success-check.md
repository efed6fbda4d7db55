# The first leg of a static model passed the check for the second

**Fixed.** Found by a model testing the known bugs.

**How it showed.** `./model 1; ./model 2` completed with "BLEW UP" as its last words.

**Cause.** A static program cannot announce itself.

**Fix.** The process that executes one announces it. It counts only once it is started again, and if the text is among its bytes, so Go tools beside a model fail nothing.

**Test.** `tests/end_to_end/test_success_of_scripts.py`.

A first version announced before the relay for a script's log, which executes the program again, and so counted each run twice. **Limits.** Two different static programs are still judged together, and so are two runs with a move between them.
