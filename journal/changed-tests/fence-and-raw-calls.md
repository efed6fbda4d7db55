# Changed tests of the fence, `/dev/shm`, raw calls, `external32` and buckets

A model that did not write the changes compared these with `eda2cb8`. The verdicts are model-labelled.

| Test | Change | Verdict |
|---|---|---|
| `end_to_end/test_shared_memory.py` | Six cases of guessed intent became random scripts on one, two and three nodes. | Stricter. The three that expected a second rank's `rm` or copy to pass test what was removed on purpose. |
| `files/test_refusals.py` | Eight tests of `/dev/shm` and semaphores went, most to `files/test_shared_memory.py`. | As strict, but the two about a move had no successor. `fence/test_moves.py` now has those. |
| `files/test_refusals.py` | The test of `has_written` went. | Right: the guess that it tested is gone. |
| `image/test_scripts.py` | A program whose file was replaced by an equal copy ran itself. That case was dropped. | Weaker, on purpose: it now gets an error. The case is back, and expects that. |
| `image/test_scripts.py` | Two tests of inline ids allow raw calls. | As strict: they test what that option gives. |
| `store/test_s3.py` | Small chunks followed a used path into a bucket. Now that is refused, and both remedies are tried. | As strict for the new rule. A server that had already switched had no test, and now has. |
| `known_issues/` | Eleven expected failures went. | Each has a test of its refusal, and that of the leak a search with a control that finds the token. |
| `simulation/checker.py` | It excuses the refusal while unfenced jobs still run. | Right: the user tries again, and must get through. `coordinator/test_fencing.py` now has that wait. |
| `programs/test_raw_calls.py` | Its library is now built with hidden symbols. | As strict: an exported wrapper is now refused, and has its own test. |
