# `towline logs | head` ended with a traceback

**Fixed.** A model testing the product's guards found it.

**Cause.** The client began its asynchronous generators in the caller's thread, so the event loop never learnt of them. One that was left early was finalised after the loop had gone. Its pin on the job's data was not given up either.

**Fix.** `Connection.iterate` closes such a generator on the loop, and `close` waits for that before it closes the session. It does not wait itself, since the collector may call it in the loop's own thread.

**Test.** `tests/client/test_connection.py`.
