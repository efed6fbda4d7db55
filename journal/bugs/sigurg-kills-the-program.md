# sigurg-kills-the-program

Found by a model following earlier testers' leads. A SIGURG from within the rank killed a process that had no handler.

**Cause.** Its stand-in is a real-time signal, whose default is to kill.

**Fix.** The kernel ignores the stand-in whenever the program has no handler.

**Test.** `tests/image/test_families.py`: one program prints the same with two moves as without Towline.
