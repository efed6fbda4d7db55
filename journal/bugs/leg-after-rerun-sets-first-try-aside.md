# After a rerun in the middle of a chain, `fetch` took the failed try's files for the user's

**Fixed.** A model testing recent fixes found it. `27477069` has the same fault in a folder of `--writes`.

A user fetched a chain whose second leg had failed, ran that leg again, and fetched to the same folder once the third leg had completed. The fetch left `NAME.yours` beside the failed try's files.

**Cause.** The fetch knew the earlier tries of the fetched leg alone, and not those of the legs before it.

**Fix.** `client/forerunners.py` now tells a job's forerunners in one place, with every leg's earlier tries. That change was made for
[a follower of a rerun's next leg](follower-of-reruns-next-leg-fails.md), and this case has done right since. The random chains of `tests/end_to_end/test_users_verbs.py` rerun legs and fetch to the same folder.
