# A delivering job completed just after somebody had read its checkpoint, and a replaced piece stayed in `.towline-delivery` for good

**Fixed.** `test_the_last_round_keeps_nothing_for_a_reader_who_has_just_finished` shows it. It was found when `test_a_dropped_file_that_the_user_has_taken_fails_only_its_readers` failed once in a full run of the tests. It cost only room.

**Cause.** A reader's pin that has been given up stays in the records until the leader's next tick, up to half a second later. Each round keeps the pieces that a pinned checkpoint names, and no round follows the last.

**How it was found.** The test passed 110 more runs, so the failure itself was not seen again. But a run that logged each round's roots showed such a pin in the round before the last, 0.2 s earlier. That this was the cause of the failure is inferred from that.

**Fix.** The last round leaves out pins that have been given up. Waiting in the test was no fix, since nothing would have deleted the piece. A piece still stays if somebody is reading an old checkpoint during that round.
