# Tests that changed with the queues for each peer

| Test | Change | Why it is as strict |
|---|---|---|
| `promises/test_broken_builds.py`, "a receive takes the newest message that fits" | The flaw is put into the new search. | The checker must still say "out of order". The flaw now takes the newest message of the sender that was found. |
| `files/test_local_behaviour.py` | It works in a folder that no survey enters. | The excuse for access times that `18528a26` added is gone. |
| `files/test_many_files.py` and `test_deferred.py`, for earlier releases | They set the job's level, since the constant that they patched is now read earlier. | The assertions are the same. |
