# With `--checkpoint files`, lines between the state and its marker come twice

**Was open.** Found by a model that ran the known bugs. No fix is possible.

Take two programs that make the same calls up to the marker: both print `1 2 3` and write the same bytes. One resumes at step 3, and the
other at step 4. The first needs the line `3` dropped from the capture, and the second needs it kept. Only the restart files' meaning
tells them apart.

Dropping what the restarted program prints again fails too: a model that prints the same line at each step would lose true output, and a
banner hides the overlap. Losing lines is worse than repeating them, as a restart by hand under `mpiexec` does. `--checkpoint process`
has no such fault, nor has a program that writes its marker before the next step's line.

The two programs were built. Their `strace` records up to the marker are equal byte for byte, and after a restart one prints `3 4` and the other `4`.

Looking at the restarted run as well does not help. Left alone, this prints `1 2 3 4` if built with `-DTWICE=0`, and `1 2 3 3 4` with `-DTWICE=1`:

```c
int main(void) {
    if (access("marker", F_OK)) {
        write(1, "1 2 3 ", 6), close(creat("marker", 0644)), sleep(2);
        if (!TWICE) return write(1, "4\n", 2), 0;
    }
    write(1, "3 ", 2), write(1, "4\n", 2);
}
```

Both were killed in the `sleep` and started again. Their file calls and writes were equal in both runs, so any rule gives both the same output, and one of
them a wrong one. They differ only in what the first run would have printed next, which may come long after its pilot has ended. Dropping the overlap would thus
take a true line from a program that runs rightly today.

**Closed** by [deleting the restart markers](../markers-are-deleted.md). A job with `--checkpoint files` is now cut only between steps, and a lost step runs again from its start.
The tests of the markers went with them; `tests/pilot/test_scripts_at_random.py` and `test_between_steps.py` take their place.
