# Tests that changed with delivery and following

The verdicts are model-labelled, by a model that did not write the changes.

| Test | Change | Verdict |
|---|---|---|
| `tests/promises/checker.py` | An output need not stay durable once a slimmer one has replaced it, before the job is shown as ended | Right for a delivery: the new root is audited in its turn, and the fetched bytes are still compared. But it excused any job, any number of times. It is now a breach unless the job delivers, and happens once. |
| `tests/promises/campaign.py`, `workload.py`, `test_campaigns.py` | Additions only | As strict |
| `tests/client/played.py` | `fetch` takes `interim`, which is off by default | As strict |
