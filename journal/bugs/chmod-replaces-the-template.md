# A `chmod` of a filled template replaced the template

Found by a model following up earlier testers' leads. The next run was refused, as the template had nothing to fill in.

**Cause.** Any change, even of the mode, made the filled file a result.

**Fix.** A filled file whose content is unchanged is not written over what lies there, unless that is an earlier job's filled
file which a fetch restored.

**Test.** The last two tests in `tests/client/test_fetching_again.py`.
