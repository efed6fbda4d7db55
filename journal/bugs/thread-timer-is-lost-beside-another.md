# A thread's timer that runs out during a capture is lost if another may have too

What is left of [alarm-comes-twice-after-move](alarm-comes-twice-after-move.md), found by the model that fixed it.

**Open.** The signal waits for a parked thread, where the proxy sees only its number. Firing all of that thread's timers was built, and
[gave wrong answers](move-fires-another-timer.md). Having the thread take the signal late would map memory after the image's map has been read. Refusing the cut would
refuse every cut of a program with a fast timer and a spent one.

**Test.** `tests/known_issues/test_nodes.py`.
