# Writing a FITS file with astropy, or using `joblib.Parallel`, fails the job

**Fixed.**

Kind: a sound job fails
Rank: 2
Area: Files
Promise: unchanged.md, that Python runs with numpy, subprocesses and `multiprocessing`. files.md lists both refusals.
Trigger: `fits.writeto("a.fits", array)`, or `joblib.Parallel(2)` over a numpy array. Both were run with the real packages. The case makes only the calls that matter.
Expected: The job completes.
Got: It fails at once, and names a temporary file that was mapped with `MAP_SHARED`, or a folder in `/dev/shm`.
Cause: astropy maps a temporary file for writing, to learn whether mappings work. joblib makes a folder in `/dev/shm`, where a rank can own only files.
Repeats: 3 of 3
Control: With the settings below both complete, also with the real packages. No such job was moved.
Made by: no fix
Found by: a model trying what the journal admits

**Fix.** Both calls are only trials, and each package has another way if it gets an error. So the call fails and the job goes on, as for the named pipe of `make -j`.
A shared, writable mapping of a file of one byte gives `ENODEV` and a note in the history (`requests.py`). joblib's folder gives `EROFS` (`outside.py`), and joblib then uses `$TMPDIR`.
With the real packages, two ranks wrote, updated and appended to a FITS file, and ran `Parallel` with the loky and multiprocessing back ends.

| Option that lost | Why |
|---|---|
| Let astropy's trial mapping succeed | It would then map the real file in `mode="update"`, which fails the job. The true answer makes that mode work too. |
| Only an error for every shared mapping and every folder in `/dev/shm` | A script that ignores the error would go on with less, and give no cause. |

**Cost.** astropy prints a warning, and reads a file that it updates into memory.

**Test.** `test_astropy_and_joblib_are_only_told_that_what_they_try_first_does_not_work` in `tests/files/test_refusals.py`.
