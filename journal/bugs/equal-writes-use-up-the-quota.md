# Equal chunks that arrived together used up a store's room

`tests/pilot/test_refused_cuts.py` failed once in six full runs: a store with a quota of 55 MB refused a cut, and then held 15 MB.

**Cause.** Four nodes had the same file of 15 MB. Each asked which chunks the server lacked before any had arrived, so each sent them all. The server reserved room for every write, 60 MB in all,
though it keeps one copy. Usually one node is early enough for the others to skip its chunks. The test was right: a nearly full store could refuse a cut that fitted.

**Fix.** A write that finds no room waits for the writes that are under way, leaves out the chunks that the server then has, and tries once more (`store/server/puts.py`).

**Not chosen.** Making equal chunks always take turns would add a look-up for each chunk to the path of every write, to help only a store that is nearly full.
Trying again for as long as other writes are under way has no bound on a disk that is really full.

**Test.** `tests/store/test_equal_writes.py` starts four writes in one turn of the loop, so it meets the race every time.
