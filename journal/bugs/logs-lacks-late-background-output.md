# `logs` lacked a batch script's last lines

**Seen.** With `exec > >(sleep 2; sort)`, the output file had the sorted lines and `logs` did not.

**Cause.** The process that copies the file ended a second after the script. The proxy gives such a filter ten, and kills other writers only then.

**Fix.** The copier has no time limit of its own. It stays behind when the script ends, and the proxy kills it last, once it has reached the end of the file. A failed script's filters get the same time as any other's.
A longer limit would have delayed every script that leaves a process running, and still raced with the kill. Each script now ends about 0.1 s later, by the count of the proxy's looks, and none waits the second.

**Test.** `test_logs_has_all_that_background_processes_write_to_the_output_file`.
