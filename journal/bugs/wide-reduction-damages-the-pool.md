# A long reduction on more than 512 ranks damaged the pool of messages

Found by a model reading the planner, and never released. Planning an allreduce of 32 MB for 576 ranks took 96 blocks of fresh pages, and gave all 96 to the pool
instead of the kernel. The pool takes a block for the next power of two, so a later message could overrun one, into other memory of the rank.

**Cause.** Two changes that were each harmless. `plan_reduction` pointed the planner at a call on its own stack, for the parts, and left it so. Nothing read that
afterwards, until `uses_pool` began to, and only above 512 ranks. The planner's test stopped at 512, and had one `free` for both kinds of memory.

**Fix.** The planner gets its call back.

**Test.** `plan_for_many` in `tests/fabric/plans.c` plans each fixed collective for 576 ranks, and counts the pages. Under the sanitizer the dead copy
happened to stay whole, so the count alone passed without the fix. The test fails only with `detect_stack_use_after_return`.
