# `scontrol show job` lacked a member's number

Found by the tester of public reports. A script that took `ArrayTaskId` from it ran the default case in every member.

**Cause.** The two fields were left out, and one field stood for both of a member's ids.

**Fix.** A member's first line has `ArrayJobId` and `ArrayTaskId`. `%i` and `JobID` are of the form `7_2`, and `%A`, `JobIDRaw` and `scontrol`'s `JobId` are the member's own number, in a job and on the submitter's host.

**Test.** `tests/end_to_end/test_queue_answers.py`.

**For users.** Check arrays whose script read `ArrayTaskId` from `scontrol`, since it got nothing.
