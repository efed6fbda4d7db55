# A copy that could never finish kept a small store full

Found by a model trying to break the fixes to how jobs end. A job with 200 MB of files reached its `--max-time`, and the second site had a
quota of 100 MB. Half a copy stayed there for good, and every submission was refused.

**Cause.** Last files with one copy are now kept, and their copy is tried for ever. No step of `room.py` freed the part that had arrived.
A job that has exited, and waits for its second copy, did the same.

**Fix.** As a last step, a full site gives up its part of an output that has been stuck for `patience_s` and is whole at another site. The
copy begins again once the site has a tenth more room than the last try had. The output's size is not known, and others may have taken the
room during that try, so it also begins again after ten times `patience_s`, and then at longer and longer gaps.

The first try took the room of a try from the last probe before it. If others then filled the disk and freed it again, the copy waited for
the timer. Counting only what the store took meanwhile still went wrong when that probe was older than the job's checkpoints. Now the first
withdrawal ends as soon as the site is no longer full, which the check below has made harmless.

Each try that could not succeed still filled the store for a little over `patience_s`. So the coordinator now tells the store how much room the site
has or could make, and the store adds up what it lacks of an output before it fetches any. If that is more, it refuses, and is asked again after
`patience_s` or once it has more room. The output's whole size would have been simpler, but counts the inputs that the site has. The step above
stays for outputs that fit alone and not together, and for servers of an earlier release.

**Cost.** One more round trip for each 4,096 chunks of an output, and only if they could fill the site at 4 MiB each.

**Test.** `tests/cli/test_small_store.py`, and `test_a_full_site_keeps_no_part_of_last_files_that_it_cannot_finish_and_takes_them_later` in `tests/coordinator/test_halts.py`.
