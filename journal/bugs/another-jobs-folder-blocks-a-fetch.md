# A fetch refused to put a file where an earlier job's folder lay

Found by rerunning the case of [an older bug](killed-fetch-blocks-its-own-folder.md), which passes at 1d6c495b. The second fetch said "a directory is there".

**Cause.** Since an unrelated job's results are kept, they count as the user's, and a folder with files of the user's is refused. The case's killed fetch was a wrong guess: its control failed too.

**Fix.** A folder that a fetch has made becomes `NAME.yours`, as another job's file does. One that the user made is still refused. Removing it, as 1d6c495b did, would lose that job's results. A first try set aside only folders of unchanged fetched files, and still refused those that held a `NAME.yours`.

**Test.** `test_a_file_sets_another_jobs_folder_aside_...` and `test_one_random_directory_after_another_...` in `tests/client/test_fetching.py`.
