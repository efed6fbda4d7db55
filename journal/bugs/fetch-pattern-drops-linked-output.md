# Any pattern dropped what the job wrote through a link

Found by a model testing the clients. `fetch ID . --exclude '*.tmp'` left `output/` empty when that was a link.

**Cause.** Only paths below the destination could be chosen, and a target is listed under its own path.

**Fix.** `choice.py` walks the wanted entries through their links, and matches each path as the job would name it. A file that
is excluded by its own path does not come back through a link. In another directory, a changed target goes to a link that is not
excluded.

**Tried.** I first narrowed the submitted entries by the patterns too, as before. The random test then set a whole directory
aside as the user's, because its unchosen files were unknown. They are no longer narrowed.

**Test.** `test_patterns_match_the_paths_through_links` and the next in `tests/client/test_fetching_again.py`.
