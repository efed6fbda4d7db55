# An order that missed its boundary waited a whole step

Found by a model that read the lead. An order that comes while the lead asks at a boundary waits for a boundary without limit. If an earlier cut was still under way and then failed,
the next step started, and the order waited for that step's end. For a move before a wall limit, that is too late. The wait now ends when the boundary is left.

**Test.** `tests/pilot/test_lead_checkpoints.py`.
