# A script that prints itself passes the success check

**Fixed.** A model testing recent fixes found it, in a build that was never released. A script ended with `cat "$0"`, and its own `#TOWLINE --success-text` line completed the job after a blow-up.

[Letting a script speak after its only step](../verdicts-in-doubt.md) made it. Treating scripts as old logs would fail `srun ./model && echo OK` again, since every such script holds its text. So the words are in doubt only if the output has a whole line of a script, or a variable, that spells the text.

Test: `tests/end_to_end/test_success_of_scripts.py`, the row that expects "copy of a script".
