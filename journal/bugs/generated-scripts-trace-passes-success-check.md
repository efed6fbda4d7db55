# The trace of a script that the job wrote passed the success check

**Found by** a model testing the journal's leads.

**How it showed.** A batch script wrote a leg's script with `set -x`. The model failed, and the trace of that script's `grep 'NORMAL END'`
passed. So did an awk program in a here-document under `set -v`.

**Cause.** The pattern of a trace was made only from the scripts that the job was given, without their here-documents.

**Fix.** It is also made from the short shell scripts that the job wrote or edited, and from here-documents that hold a shell's code. Under
`set -v` the lines of another program's here-document are left out too. A made file must show by its first line or its name that it is a
script, or a log's own words would be taken for a command.

**A wrong guess.** I took the submitted batch script for one of the given scripts, and the second form still passed. That script runs from
a copy, so the job never reads the input. The copy is now searched too, which `tests/cli/test_success_files.py` tests.

**Later.** A model checking a record of the core put the text together with `printf`, and removed the script before the job's end. No script then shows the text. So if any script may turn tracing on, a line that begins with the usual prompt and `grep` is now a trace in any case (`test_the_trace_of_a_search_is_known_though_its_script_is_gone`). Doing so for every command's name was rejected, since a model may well print `++ test PASSED`.

**Test.** `test_nor_does_the_trace_of_a_script_that_the_job_wrote_or_of_a_here_document` in `tests/pilot/test_success_after_mpi_init.py`.
