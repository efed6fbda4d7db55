# Commands and data that did not travel

## The problem, and how it showed

The manual admitted three things that no test had tried. Each was reproduced first, with the submitter seeing another file than the sites through a mount
namespace (`tests/end_to_end/test_sites_own_files.py`). Every job exited 0.

| The job | What it got |
|---|---|
| `$(cat name)` with `tac` or `mcookie` in the file, or `system("mcookie")` in C | The site's build |
| Runs a script that lies below `/var/tmp`, which changes at a move | Both versions |
| `cat /$(cat name)/BSD`, in `/usr/share/common-licenses` | The site's text |
| With `--software site`, reads data below `/var/tmp` that changes at a move | Both versions |
| Reads a file of 1 GiB and a byte, with the size and time of the submitter's and other bytes | The site's bytes |

My first try at the last lay below `/var/tmp`, which the survey does not list, so it passed as a shared file system and proved nothing. It was redone elsewhere.

## What can be promised

A node cannot fetch a file from the submitter, whose machine may be off. So what did not travel can only be shown to be the same, be refused, or be left to the
site on purpose.

| Option for commands | Verdict |
|---|---|
| Compare every command between nodes | Not alone. One `mkdir` through `system` fails a job that moves between two distributions, and a job that stays at one site still gets that site's build. |
| Bring all of `PATH` | Gigabytes for each submission, and half of it needs data that nothing names. |
| **Always bring about 110 standard commands** | Chosen. They need only their libraries. `sh -c true` went from 37 to 156 files, from 14.9 to 27.5 MB, and from 0.34-0.47 s to 0.45-0.50 s of preparing, on a loaded machine. A node fetches only those that run. |
| **Bring what a compiled program seems to start** | Chosen, if it imports `system`, `popen` or the like. A wrong guess costs only bytes. Python and Perl are left out, since a stray word would bring a whole environment. |
| **Require any other command to be the submitter's build** | Chosen. The survey has a hash of each command on `PATH`: of its size and first page if that holds the linker's build id, and else of all of it. For 1,234 commands the survey grew by 35 kB. A command that the submitter lacks is compared between nodes. |

A test that a shared input of 40 MiB is stored once allowed 20 MiB for software, and the spare commands passed that. Its limits now add their size, and keep their margins.

The spare commands are no part of the hash that a key stands for. Otherwise an update of any of them, or this change itself, would refuse every repeat.

| Option for data below `/usr`, `/var` and `/opt` | Verdict |
|---|---|
| Hash those trees at submission | Minutes. |
| **Treat it like any other file, if the job's own software reads it** | Chosen. The same job already failed at a site that lacked the file. |
| Also `/etc`, and the folders of Lmod and Environment Modules | No: a login shell must read the site's. They are still compared between nodes. |

To see whether ordinary jobs would be turned away, I logged each such read and command in 103 tests with NWChem, NetPIPE, Python and Open MPI. There were six paths.
Three were reads of `git`, `gcc` and `ldconfig`: a process opens a program before it runs it. My first version would have failed those at any site with a disk of its own, and the
lab hid that, since it shares `/usr`. Programs are now judged only when they run.

A file that is too large or too private to hash now needs a shared file system, a link, `--bring`, or `TOWLINE_WRITABLE`. That turns away a job with a mirrored data set until
its owner says so once. Sampling the file was rejected, since a corrected month of forcing changes no sample.

## What stays each site's own

- Commands that describe the machine or set a login up (`MACHINES_COMMAND`), and the queue's. Libraries run them unasked, as NumPy runs `lscpu`. The list can only err loudly or by
  a command whose output is the machine's anyway.
- Compilers and their helpers, which are compared between nodes only. Sites differ there by design.
- The libraries of a site's command, also of one with the submitter's build.
- Whatever `--software site`, `--site-software` or `TOWLINE_WRITABLE` leaves to the sites.
