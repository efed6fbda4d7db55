# The success check failed a sound job that ran its model and then its plots through one interpreter's stdin, or showed two logs with `nl`

Found by a model testing recent fixes. With `--success-text` and no steps, `python3 - <<END` ran the model and a second one made plots. The job failed at its end, and named that as a leg without the text. So did `nl model.log; nl timing.log`. No release had this.

**Cause.** [The rule for serial legs](earlier-serial-leg-passes-success-check.md) knew a program by its words alone, and took any program outside a closed list of tools for the origin of what it printed.

**Fix.** `pilot/node/script_runs.py` records more facts of each run.

- Whether its program is one of the job's files. If not, a file on its stdin counts as one of its words, and with a pipe or a here-document it has no other legs.
- Which of the job's files it, or a tool below it, was handed. If the job had already written the text to one of those, the run is a viewer, and not the model.
- A program is not the model either if another gave the text before its first run, since it may open that one's log by itself.

The tests then found a third shape. In `./model | tee log; hostname`, a `hostname` that the model's script had called seemed to last until the pipeline ended, and so to have given the text. Such an installed command is no longer taken for the model.

**Cost.** Legs of an installed model that read a here-document are not followed, and nor are those after a tool that prints the same text.

**Test.** `test_neither_an_interpreter_nor_a_viewer_is_taken_for_the_model` in `tests/pilot/test_success_after_mpi_init.py`.
