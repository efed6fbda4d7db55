# Tests that changed with datasets and with rounds of delivery

The verdicts are model-labelled, by a model that did not write the changes.

| Test | Change | Verdict |
|---|---|---|
| `tests/store/test_delivery_rounds.py` | New. Before its one commit, its comparison was narrowed to the files that a job may drop | Too narrow. With two destinations, that one of them says a file must stay overrules the other's offer. It now compares that too, for each file that is still stored. Both sides also ran the same new code, so each closed file that matches is now checked against the job's own bytes. Both checks passed at once. |
| `tests/store/test_delivery.py` | The rig gives each round a new `Memory` | As strict. Its trees are flat, so only the test above covers what a server remembers. |
| `tests/client/test_known_digests.py` | It patches the same two settings in their new module | As strict |
| `tests/end_to_end/test_delivery.py` | Two new chains | The second looked only at names that begin with `h` or `p`, and so missed [a loss](../bugs/run-cleared-up-too-much.md). A third lists the whole directory. |
| `tests/promises/nemesis.py`, b9c85ef9 | The fault for one process spares the children of a `sharer` | As strict. Its only children are those of `popen`, which were spared already once they were shells. Towline's standby is a thread. |
| `tests/promises/campaign.py`, b9c85ef9 | One more fault comes first | Stricter. It draws from a `Nemesis` of its own, and no limit, seed or check changed. |
| `tests/install/test_tutorial.py`, 89192b63 | A page may give `run` and `submit` a flag of `srun` | Right, since they take those. The product's parser decides, and `--nonesuch`, `--datset` and `--restart-marker` still fail. |
| `docs/tutorial.md`, 60f892c4 | The script names its job | The page was mended, and its test is unchanged. |
