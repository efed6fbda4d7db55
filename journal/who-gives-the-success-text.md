# Who gives the success text

The check once tried to tell a model's words from a script's: it compared legs by their commands, searched programs for
the names of cases, and recognised each shell's traces. Every refinement let another failed job pass.

**Decision.** A guess may fail a job, and never passes one.

- In a batch script with steps, only the last step gives the text. The script's own words never count.
- An MPI program's own words always count. Other words count unless they *may* be an old log's, a trace, or those of
  an earlier program of the same rank. Each of those is a coarse test, and its failure names a remedy.

**Rejected: counting all that a rank without MPI writes.** It deletes the search for old logs too, but `cat` of an old
log then gives the text. **Rejected: refusing the check to a script with no step.** That turns away every serial model.

**What it costs.** `./model run; ./model plot` without a launcher fails, and so does `srun ./model && echo OK`. A
statically linked program is not counted, since it does not announce itself, so static legs without a launcher are
still judged together.
