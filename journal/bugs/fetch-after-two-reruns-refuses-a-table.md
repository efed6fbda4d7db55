# After two reruns, `fetch` refuses a table that only the chain has changed

**Open.** The random chains of `tests/end_to_end/test_users_verbs.py` found it in one of 120 seeds: `GRAPH_SEEDS=149:150`. The submitted directory had got a file's lines from several fetches, and a leg in the middle was then run again.

Nothing is lost. The fetch writes nothing, says that the file "has had the lines of another try of the job added, and has changed since", and offers `--replace`.

**Likely cause,** by reading. A try's file is replaced only if it is exactly what one fetch wrote. One whose lines were merged is not known to be free of the user's. No fix has been tried.
