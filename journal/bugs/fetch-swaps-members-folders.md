# A fetch gave members' folders to other members

Found by a model testing the clients. `fetch 2-5 results`, with one member run twice, named all folders by job id, over those
named by member.

**Cause.** The naming was chosen for the whole list, and both namings used the same numbers.

**Fix.** `client/places.py` always gives a member its number, to the newest job if it ran twice. Any job that cannot have its
own number gets `job-ID`, with a note. A folder's record says whether its number is a member's or a job's, so separate fetches
do not mix them either. A lone member goes to its folder if earlier fetches made such folders.

**Tried.** Naming every plain job `job-ID`, and always giving a lone member a folder, would depend on the job alone. But `fetch
7 8 results` and `fetch 7 .` work today, and scripts rely on where they write.

**Test.** `test_a_members_folder_does_not_depend_...` in `tests/cli/test_paths.py`.
