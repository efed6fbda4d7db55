# Tests changed for branches and `--needs-at-least`

| Test | Change | Verdict |
|---|---|---|
| `tests/simulation/checker.py` | Excuses too few completed jobs, and a branch whose start was destroyed. | Both are checked against the world. But a `continue` skipped the checks of retries and of lost files for such jobs. They apply again. |
| `tests/simulation/commits.py` | A branch starts with its parent's checkpoint and epochs. | Stricter: that start must be durable and kept, and no job is placed before enough of its needs have completed. Other jobs are judged as before. |
| `tests/simulation/events.py` | Leaves out the events in a branch's starting checkpoint. | As strict: for any other job that start is empty. |
