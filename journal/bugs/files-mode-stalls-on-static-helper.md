# files-mode-stalls-on-static-helper

Found by a model testing restart files. With `--checkpoint files`, a job whose script ran a static helper stood still for 2 s at each cut, and no cut succeeded.

**Cause.** A cut waited for every process to park, and one without the library never does.

**Fix.** A cut of the files passes over such a process, which can change no file, and parks its children. A process that it starts meanwhile waits at its start until the others are released.

Stopping the helper with SIGSTOP would show to its parent.

**Test.** `tests/image/test_processes.py`.
