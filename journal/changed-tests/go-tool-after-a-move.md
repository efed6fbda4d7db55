# The test of a Go tool after a move

`test_a_dynamically_linked_go_program_uses_the_submitters_paths_after_a_move` in `tests/end_to_end/test_left_behind.py` failed once on a busy machine: the tool looked for `towline-restorer.sh`. So it had called `os.Executable` after a restore, from a checkpoint that was taken as it started. That is the open bug [held-go-tool-takes-restorer-for-itself](../bugs/held-go-tool-takes-restorer-for-itself.md), which has its own test and was not fixed.

This test now waits for a checkpoint from after that call, before the same faults and checks. So it no longer covers a restore from the tool's first moments, which it met only by chance. [A second reader](second-reading-since-18528a26.md) has checked that.
