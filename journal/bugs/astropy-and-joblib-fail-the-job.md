# Writing a FITS file with astropy, or using `joblib.Parallel`, fails the job

**Open.** `tests/known_issues/cases/astropy-and-joblib-fail-the-job/` shows it.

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
Avoid: Start Python with `TMPDIR=/dev/shm` for astropy, and pass `--env JOBLIB_TEMP_FOLDER=.` for joblib.
Made by: no fix
Found by: a model trying what the journal admits
