# Brought folders had the time at which the node made them

Found by a model testing real programs. `ls -t` picked another "newest" folder. Modes, hard links and the texts of links differed too.

**Cause.** A node makes a bundle's folders as it needs them, and each fetch into one moves its time. The client rewrote every link in a
brought folder as a relative path to its final target.

**Fix.** `stat` shows the time, mode and count of links that the bundle's tree has (`pilot/files/outside/identities.py`), and one number for all
names of a file. Setting them on the disk was rejected: a read-only folder would block later fetches, and a fetch would race with `stat`.
A link keeps its text if that leads straight to a name in the same brought folder. The folder that holds a brought file has its own time
and mode too. Those further up show 1970, since a time for `/tmp` or `/home` would make every bundle a new one.

**Test.** `tests/end_to_end/test_submitters_files.py`, `test_a_brought_folder_shows_the_submitters_times_modes_and_links`.
