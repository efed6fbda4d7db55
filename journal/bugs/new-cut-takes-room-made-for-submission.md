# An older checkpoint is deleted to make room for a submission, its job takes that room with a new cut, and the submission is refused

Found by a model that tested the stores. A submission lacked 4 MB, an older checkpoint of 24 MB went for it, and `submit` still ended with "its quota is used up".

**Cause.** The first try fills the stores, so the scheduler cuts their jobs again. `Room` owed freed room to refused cuts, but not to uploads.

**Fix.** Cuts leave a waiting upload its room (`UploadRoom.owed_bytes`), until it is shown not to fit or its client has not asked for a lease. An urgent cut still goes first, since work would be lost.

**Cost.** At a nearly full site, periodic cuts wait for up to a lease after the room is made. An upload whose second try takes longer than that competes with them again.

**Test.** `tests/coordinator/test_upload_room.py`.
