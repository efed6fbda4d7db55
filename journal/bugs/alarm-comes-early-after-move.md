# After a move, an alarm could come before its time

`test_every_interrupted_call_gives_its_full_result` failed on a loaded machine, and then in 1 of 120 runs on eight cores that were shared by 30.

**Cause.** The ranks' clocks were read before the capture, and their pending signals during it. An alarm that ran out in between came back with a clock
that had not reached it. The first guess was the new way of parking, but 7f5d46f has the same order.

**Fix.** The clocks are read last. By reading, such an alarm's timer is also in the image, so it may come once more; that has not been tried.

**Test.** `tests/image/test_parking.py`, `test_an_alarm_that_comes_during_a_slow_capture_...`.
