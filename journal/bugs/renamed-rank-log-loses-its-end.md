# A rank's wrapper moves its `srun -o log.%t` file to an archive, and the lines that follow go to a new file of the old name.

Found by the tester of batch scripts.

**Cause.** The launcher held one file open, and opened another by its name whenever another rank or stream wrote.

**Fix.** It keeps each output file open, and an instruction to open a name again gives the same descriptor. The instructions are unchanged, so a
restored launcher of an earlier release goes on as it did. Letting each rank open its own file was not taken: labels and the success check need the
text to pass through the lead.

**Cost.** A descriptor for each file, within the script's `ulimit -n`, of which 256 are left to the libraries. Files beyond that are still opened by
name. The launcher does not raise the limit, since a node to which the job moves need not allow more.

**Test.** `tests/pilot/test_step_ends.py`, through moves.

**For users.** If a step renamed its `srun -o` or `-e` files while it ran, their last lines went to new files of the old names.
