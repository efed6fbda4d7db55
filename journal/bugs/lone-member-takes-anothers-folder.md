# One member was fetched over another array's folder

Found by a model that tried the leads about the clients. With the array `warm` in `results/1` and `results/2`, `fetch cold:2 results` replaced `results/2`, and left a mixture of the two. So did an older job of that member.

**Cause.** Towline chooses that folder for a lone member, and the folder's record only said that its number was a member's.

**Fix.** The record also has the job's name and time of submission. A lone member that is of another name, or older, gets `job-ID`, as it does when both are
fetched together. Several members that are fetched to the same place still replace what is there, since scripts fetch each cycle to one directory.

**Test.** `tests/cli/test_paths.py`, `test_a_lone_member_takes_no_folder_...`.
