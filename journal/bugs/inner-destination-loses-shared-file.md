# A file that two nested destinations shared was lost

**Found by** a model reviewing the design of the core.

**How it showed.** One job delivered to `DIR`, and another found an equal file through `DIR/ocean`. The first then overwrote the only copy.

**Cause.** The second job left its mark of sharing only in its own `.towline-delivery`.

**Fix.** The mark is left in every `.towline-delivery` above the file.

**Test.** `test_a_file_is_shared_between_destinations_that_lie_inside_each_other` in `tests/store/test_delivery_seals.py`.
