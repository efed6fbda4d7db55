# Tests that the testers' own fixes changed

A model that had not written these changes read each.

| Test | What changed | Verdict |
|---|---|---|
| `client/test_fetching.py`, an append that breaks off | Where no record says whose the new bytes are, it expects a question and an unchanged file, and then follows the remedy. | As strict on loss and repeats, since it still checks the exact bytes. It no longer demands that such a fetch resumes by itself. |
| `programs/test_software.py`, a fixed run path | The site has the other libraries from the start. Before, a step wrote them, which now fails the job. | As strict. Both assertions are kept. |
| `promises/coupled_rules.py` | A first signal is owed 2 s later after lost work, and two rules were added that no fault excuses. | **Weaker** on how soon a signal first comes, since it now waits for a checkpoint. Stricter on whether it comes. |
