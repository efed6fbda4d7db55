# A script that never traces notes the success text in a file and prints it, and the job fails

**Found by** a model that tried to break the fixes. `echo "$CASE NORMAL END" >>status`, and then `echo "+++ $CASE NORMAL END +++"`. So does `PS4='[$(date +%T)] '` with a dated copy of the noted line, or `PS4='$(date +%T) '` with `*** *** NORMAL END *** ***` in a here-document. It fails, since the text "is only in a shell's trace". It was made by 94466a16.

**Cause.** `_written` in `pilot/lead/traces.py` takes any message to a file for code, also where nothing turns tracing on. One that begins with a variable then matches any word after `+ `.

**Fix.** What a script writes counts as code only if some script or variable may turn tracing on.

**Test.** `tests/pilot/test_traces.py`, `test_a_message_that_is_also_noted_in_a_file_is_no_trace_if_nothing_traces`.
