# A program walks a brought folder with `nftw`, and at a site silently finds every subfolder empty

**Fixed.** `test_each_walker_of_the_c_library_finds_all_of_a_brought_folder` in `tests/end_to_end/test_left_behind.py` shows it.

Kind: wrong answer
Rank: 2
Area: Software
Promise: `docs/software.md`, "A job finds its programs, libraries, data and Python at the paths where you have them", and "What did not go with the job never passes as 'not found'"
Trigger: A dynamically linked C program calls glibc's `nftw` on a folder of `--bring` that has subfolders, and runs at a site that lacks the folder. No fault is needed.
Expected: "6 files", as on the submitter's machine.
Got: "0 files", `nftw` returns 0, and the job completes. Only files at the top are found. A static build of the program does the same. Linked inputs, folders of `--writes` and datasets are walked rightly.
Cause: `nftw` opens each subfolder with glibc's private `__openat64_nocancel`, which `native/files/entry.c` does not patch, so the folder's files are not laid out. By reading, `RawPaths._find` in `src/towline/pilot/files/tracing/raw_paths.py` then looks up the node's path in the bundle and not the submitter's, and so brings nothing. `scandirat` uses the same call, and with an absolute path into the job's directory it fails the job.
Repeats: 2 of 2
Control: Passes if `find` has listed the folder on that node first.
Made by: no fix
Found by: a model testing what unchanged programs see

There were two causes, and each has its fix.

1. The proxy was asked about the node's path of the copy, and took that for one of Towline's own directories, which it leaves alone. It now looks up the submitter's path (`_find_for_raw_call` in `pilot/software/questions.py`). That also mends a static tool that is started in a brought folder and given a relative path.
2. That alone gave `ftw` and `nftw` their files on kernels from 5.8, but `scandirat` with an absolute path still failed the job. So the file library now patches `__openat64_nocancel` too. It has no symbol, but lies behind `__open64_nocancel`, and is patched only if its code looks right (`native/files/private_openat.c`). The rule finds it in Debian's 2.36. By their disassembly it also does in conda-forge's builds of 2.28, 2.34 and 2.39, which were not run.

`fts` and `glob` were right in a dynamically linked program, since they go through `opendir`. Where the function is not recognised, its calls are judged as raw calls are, with the limits that `docs/files.md` gives for kernels before 5.8.

It costs one more symbol look-up at each process's start. A walk no longer waits for the guard at each folder.

**For users.** If a program walked a folder of `--bring` with `ftw` or `nftw`, or a static tool used a relative path in one, check its results: it may have missed files.
