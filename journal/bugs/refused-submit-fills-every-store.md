# A submission that was too large kept every store full for a day

Found by a model testing the core from outside. The client filled three sites in turn and gave up. No job could then finish or be submitted, and no command named the data.

**Cause.** Only success or a day's wait ended an upload's hold, and each new term began that day again.

**Fix.** A client that gives up withdraws its upload. The coordinator gives one up when it refuses the submission for its storage. A killed client, or one of an
earlier release, does neither. So a site that is short of room also gives up the uploads that no server has heard of for `patience_s`, unless their submission is
under way. The record keeps the reason, and a late or repeated `Submit` hears it. An upload's age is stored every ten minutes.

**Options.** Dropping every hold with no live connection would hit an upload just before its `Submit`, or during a failover. Refusing by size before sending would
turn away inputs that the site mostly has already.

**Test.** `test_an_upload_that_stands_still_gives_way_only_when_room_is_short` and `test_an_upload_whose_submission_is_refused_is_not_kept` in
`tests/coordinator/test_storage_upkeep.py`.
