# A series that shows a sign of a state loses its records if a restart begins it anew

What is left of [constant-size-series-loses-records](constant-size-series-loses-records.md), found by the model that fixed it.

**Open.** A series of one size that the restarted program reads, and then starts again, makes the calls of an array of results that it reads and goes on
filling. Asking for both signs would keep it, and would add a copy to every job of the second kind, which is a common way to save work. A series whose
records all shift at each set, with the newest first, changes its bytes as a status file does. By reading, so does one that shares its file with a larger
part that is renewed. A restart by hand loses these records too.

**Test.** `tests/known_issues/test_nodes.py`.
