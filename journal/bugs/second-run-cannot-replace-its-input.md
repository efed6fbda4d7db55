# A second run could not replace its input

**Found by** a model testing delivery, datasets and the stores.

**How it showed.** The same command was run twice, delivering to its own directory. The second job appended to the first one's file, and stayed
paused.

**Cause.** Only a job that had gathered files from other jobs could take a file over.

**Fix.** An ordinary input may be replaced if it lies at the very path that it was submitted from, and a ledger shows that a job of the same user
delivered it. A file that the user made stays in the way.

**Test.** `test_an_ordinary_input_is_replaced_only_where_it_was_delivered_and_submitted_from` in `tests/store/test_delivery_seals.py`.
