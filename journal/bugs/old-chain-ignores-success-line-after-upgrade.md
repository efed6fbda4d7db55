# A chain began before the upgrade, and legs that the new release submits and launches still ignore their `#TOWLINE` lines in silence

Found by a model testing upgrades and restores.

**How it showed.** A script with `#TOWLINE --success-text` submits itself. The upgrade comes during leg 1, the model dies with status 0 in leg 3, and that leg is `completed`. Under `#TOWLINE -n 2`, every later leg ran on one rank.

**Cause.** `1d6c495b` stored no `JobSpec.first_script`, and each leg inherited that None. A call then accepted the lines, and took no option from them.

**Fix.** `batch/earlier_chains.py` reads the lines of the submitted script itself, with the client's parser. A placeholder's value is taken from a caller that has the same line. If that has none, the call is refused and says why. A leg that the old release had queued gets its check, `--before`, `--after` and `--stdin` at its launch.

**Rejected.** Refusing every such call would end chains that ran rightly. Copying the caller's settings fails once the old release has submitted one leg, since that has none.

**Limits.** The old release did not record which sizes came from a command line or a call. So those of the first command line reach no later leg, and a leg that it had queued keeps its size. Such a leg also runs unchecked if its lines have placeholders.

**Test.** `tests/batch/test_earlier_chains.py`.

**For users.** In a chain that `1d6c495b` began, check the size of the leg that was queued at the upgrade, and submit the next leg yourself if the size came from `towline submit -n`.
