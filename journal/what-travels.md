# What goes with a job: software and environment variables

## Libraries: always, or only where a site lacks them

Sending only what a site lacks looks thriftier, but then a job that starts at one site binds that site's `libgfortran`, and a
sibling member binds another's: results would depend on placement. So every library but glibc and MPI travels and comes first
on the path. They are content-addressed, so 300 members cost one copy a site.

glibc cannot travel without its loader. Interpreters cannot either: they find their standard library relative to the
executable, so a copied `python3` starts and then fails on its first import. So at first both were the site's.

## glibc, commands and Python

That broke the promise that results do not depend on placement. We knew from `libm`'s release notes, and then measured it: a
checksum over `tanhf`, `log1pf`, `erff` and `cbrtf` is `946104f4` under glibc 2.36 and `33840404` under 2.41.

| Option | Outcome |
|---|---|
| Warn in `doctor` | What we had. A warning is no fix. |
| Send `libm` alone | Unsafe: it reads the loader's private `_rtld_global_ro`, whose layout changes between releases. |
| Bring one `libm` of our own, as with MPI | The same everywhere, but no longer the same as under `mpiexec`. |
| Keep a job to sites like the submitter's | Sound, but real sites all differ, so a job would have one site. |
| Rewrite `PT_INTERP` in a copy | Misses binaries in the input directory, `#!` lines and `system`. |
| **Send the loader with glibc, and start each of the job's programs through it** | Chosen |

The files library already sees every `execve`, so that is where a process asks the proxy what to start. The C sends four strings and
gets a command line back. Reading `#!` lines, aliases and run paths is in Python. The answer is the same on every node. We
first meant to skip the loader on a node whose glibc equals the submitter's, but then a cut between the answer and the exec, or a
late `dlopen` of `libmvec` after a move, would mix two releases.

A site's own programs keep the site's loader, since the job's may be older. So the job's libraries are given with `--library-path`,
which children do not inherit. That also ended a fault that we had not noticed: a `libz` from a newer system on `LD_LIBRARY_PATH`
would have stopped the site's own tools.

Tried for real, with Debian 13 (glibc 2.41, Python 3.13) submitting to sites on Debian 12, through a kill and a preemption: the
checksum was `33840404`, `bash` was the submitter's, and numpy, `ssl` and `sqlite3` were first imported after the moves.

**Which packages.** We wanted to send only those that a job imports. Metadata misses optional imports, and these change results:
pandas uses numexpr if it is there. A trap on the packages left behind fires at once, since scipy imports `numpy.f2py`, which tries
`charset_normalizer`. Following every import statement reaches most of an environment, through pytest. So all of it goes. This
project's own, of 545 MB, is read and hashed in 1.3 s. It does cost a node some seconds at its first job, and that is why a
deployment on one machine sends nothing, and why `--software site` exists.

**Wrong guesses.** `LANG` looked harmless, but it orders `cat out_*`, and it was the site's. It is now the submitter's, with the
locale, and `LOCPATH` is set only for the job's own programs, since an older glibc can abort on a newer locale. `DT_RPATH` is searched
before `--library-path`, so a site with another version at the same path won; such paths are now turned off.

## Processors

The baseline was the features common to the sites and to the first gang's nodes, so it too depended on placement. It now follows
from the sites alone, and what is learned of them is stored. Where CPUID cannot be made to fault, libgfortran's `matmul`, FFTW and MKL
see the real processor. We considered patching `cpuid` out of the libraries that travel, but two bytes cannot be found safely
without disassembly. So such a node takes only jobs whose baseline it matches.

`-march=native` leaves no note in a binary. Three common EVEX instructions and no sign of CPUID mark one that needs AVX-512. On 938
libraries this gave 6 false alarms, all with their own means of choosing, so only a job's own builds are searched. A false alarm
costs sites, and never an answer.

## Environment: all, none, or what the program names

`mpiexec` and `sbatch` pass the whole environment, and scripts rely on it (`export NSTEPS=100; mpiexec ./model`). Here the
environment is written to the control store and sent to other organisations' machines.

| Option | Wrong result by default? | Leak by default? |
|---|---|---|
| Pass everything | No | Yes: tokens, agent sockets, and paths that mislead at the site |
| Everything but a deny-list | No | Yes: any secret with an unusual name |
| Only `--env` | Yes: the model silently runs with its defaults | No |
| **Runtime tuning variables, and those whose names occur in the program's binaries and scripts; never secret-looking ones** | Only if the name is built at run time, or read by a library outside the list | Only what the program asks for by name |

The first version matched whole words in binaries. gfortran packs string constants with nothing between them, so that would
miss exactly the users that matter; in a binary any occurrence now counts. It also searched only the script that was named, so a
variable read by an imported module was silently dropped. Every script, module and library that travels is now searched.

A secret-looking variable that the program names was dropped in silence, and the program took its default. It is now a refusal.
Libraries do not count for this, because HDF5 and NetCDF name the AWS keys.

## Later: everything but secrets

The choice above was wrong in a way that users met at once: `v=MODEL_$k; echo ${!v}` took the default, in silence. A leak
through a deny-list needs a secret with an ordinary name *and* an ordinary value, and it goes only to the user's own
deployment. So all variables now go, less the machine's and those that look secret by name or value. For values we count changes
between small letters, capitals and digits: a quarter of the characters separates over 95% of random 40-character keys from
every case name that we tried (CESM's, NEMO's, OpenFOAM's, Spack's). The environment lies in the bundle and not in the job's
record, or an array of 5,000 would store it 5,000 times and `status` would show it.
