# The last leg was refused until the first was fetched, and the first until the last was

**Fixed.** Found by a model testing the clients and connectors.

**How it showed.** Two chains shared a log, and their first legs' checkpoints had been fetched. No advised command brought them back.

**Cause.** The refusal for missing lines asked for earlier legs, which the rule for old legs refused. Its advice also lacked `--no-chain`.

**Fix.** A leg that the place has had only in part, while it has had no follower, may be fetched. So may any job that a refusal has asked for, which the receipts now record.

**Test.** `tests/end_to_end/test_forwards.py`.

The first exemption alone was not enough: a member of which the directory has had nothing is asked for too, if another's lines came first.
