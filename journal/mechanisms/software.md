# How a job's software is chosen and found

A job finds its programs, libraries, plug-ins, data and Python at the paths where you have them. They are stored once at
each site, and a node fetches a file when a process first uses it. It keeps the software of its last four jobs, or of none if its disk is
over half full. What did not go with the job never passes as "not
found": the job fails, and names the path.

## What goes with a job

| | Goes | At most |
|---|---|---|
| The program | With the libraries that the loader would find for it. MPICH is Towline's, and [Open MPI](../../docs/mpi.md) goes too. | |
| Its installation | `bin`, `lib`, `lib64`, `libexec`, `share`, `etc` and `plugins` beside its own directory, and below a directory above it that a variable names, as `WM_PROJECT_DIR` does. From a home or `/usr`, only those called after the program, such as `share/NAME`. | 4 GiB each |
| Plug-ins | The libraries in each directory that it or its libraries come from or search, except the system's directories. Also any library whose name is in its code. | 1 GiB a directory |
| A library's data | `share`, `etc` and `plugins` of its installation, and such directories that its code names. | 256 MiB each |
| Files that are named | By an absolute path or one through `..`, in the job's arguments, scripts or binaries, or in a file that a script sources. A script may build the path from `~`, your variables, or paths that it has assigned. Not source files, nor files that look secret or that you closed to others. | 256 MiB each |
| glibc, its `iconv` modules, the time zone, and the locales that your variables or scripts name | Releases of `libm` differ in the last bit. Yours must be no older than the one on which the sites' Towline was built. | |
| Commands | Those that the job's scripts, arguments, `before` or `after` name, such as `bash`, `awk` or `ncks`, also from a folder that a script puts on `PATH`. Perl goes with its modules. With a locale other than C, so do `sort`, `ls` and the like. | |
| Spare commands | About 110 standard ones, such as the shells, coreutils, `sed`, `awk` and `tar`, and those that a compiled program names for `system` and the like. | |
| Fonts | If a library of the job's uses them, as matplotlib does. | 1 GiB a directory |
| Python, if the job names it | The interpreter and its virtual or conda environment, also one that a script activates. Of a directory on `PYTHONPATH`, modules and packages. A wrapper script that sets variables or options runs; one that only chooses a Python stands for its choice. | |
| The rest of a folder of plug-ins or modules | Its other files, if nothing then stays behind in it: no other folder, no log and nothing private. | 256 MiB in all |
| `--bring PATH` | That file or directory, and the libraries that its libraries need. A program or a Python goes with all that it needs. | 500,000 files |

Static libraries, manuals, `.git` and places that hold keys, such as `.ssh`, stay behind. Compilers, the queue's commands,
`git`, `ssh`, R and Julia are the site's, unless `--bring` names their installation. What is brought cannot be changed.

| Choice | Effect |
|---|---|
| `--software mine` | All of the above. The default, unless this machine is the only site. |
| `--software site` | glibc, commands, Python, `PATH` and `HOME` are each site's. Your own entries of `LD_LIBRARY_PATH` and `PYTHONPATH` still count, and the folders of your MPI commands follow the site's `PATH`. Use it when all sites have one installation, and yours differs. |
| `--site-software PATH` | That program, or all below that directory, is each site's own and runs on the site's libraries. Nothing there is compared, and you need not have it. |
| This machine is the only site | Only the program, commands that use MPI, and their libraries are copied. |

## What did not go

Submission lists the directories on the way to the input directory, your home and your search paths; 1,000 more around
them; 3,000 of `/etc`, `/usr` and `/var`; and 3,000 below those that the job names, or that a site's compiler or interpreter in its
scripts would use. Each of the three takes 2 s at most. Only hashes of the names are sent, except for the directories on `PATH` and the
system's top-level directories.

Files that the job or one of its small text inputs names, and that stay behind, are hashed, up to 1 GiB in all, unless they look
private. A name may be that of a folder, or the start of the files' names. This takes 5 s at most.

Any process that looks for a path which did not go with the job gets the following. That includes the site's own programs, and
[static and Go programs](paths.md#static-and-go-programs).

| The path | Result |
|---|---|
| Exists at the site, and you had none there | The site's file. Data must be [the same on every node](files.md#files-outside). |
| Exists at the site, and you had one or may have | The site's file, if it is on a file system that you share or has the hash of yours. Otherwise the job fails. In `/etc` and the folders of `module`, and for a site's own program in its installation or `/usr`, only files that the job names are checked. |
| Is a command of `/usr/bin` and the like, or one that is always the site's, and the site has it elsewhere on its `PATH` | That command. A Python, or a command of an environment, is never replaced. |
| Did not exist when you submitted | "Not found". |
| Existed, or may have: the listing did not reach it, and the site is on another file system | The job fails. |
| Is a directory that the process lists, or that a static or Go program opens for reading, and the site may not have the same names | The job fails. So it does for a folder of which only plug-ins or modules went, unless Python's import is what lists it. One on `PATH` or at the top of the system shows your names and the site's. |
| Is a login shell's file that the job does not name, or git's settings | The one in the home of the site's account. Your `.cshrc` goes with a csh script, and so does a `BASH_ENV` of your own. |
| Holds keys or tells how to reach servers, such as `~/.aws` or `~/.ncrc` | "Permission denied". |
| Describes the machine: accounts, hosts, shells and the release in `/etc`, `/run`, `/var/log`, certificates and `ssl/openssl.cnf`, devices' libraries | The site's, or "not found". |
| Is a [cache that its owner makes again](files.md#files-outside) | The same. |
| Lies in a folder that only the site's `PATH` or `LD_LIBRARY_PATH` has | The same. |
| Lies below `--env TOWLINE_WRITABLE=DIR` or `--site-software DIR` | The same. |

### A site's commands

| A command that did not go | Must be, or the job fails |
|---|---|
| A compiler or its helper, or an interpreter such as R | The same on every node and after every move |
| One that tells of the machine or belongs to it, such as `lscpu`, `ps`, `ldconfig`, `git` and `srun` | Nothing |
| One in the system's directories or on the site's `PATH`, with `--software site` | Nothing |
| Any other | The same on every node and after every move, and the same build as yours if you had one on `PATH` |

A program in the working directory, in `$TMPDIR` or below `TOWLINE_WRITABLE`, or one that the job has put in `/dev/shm`, is the job's. It runs on your C library, unless
a site's compiler has built it for a newer one. `--site-software` overrides that below `TOWLINE_WRITABLE`. If a program or library went with the job from there,
and the site's file has changed since submission to other bytes, loading it fails the job.
A site's program runs on the site's C library, with the site's locales. It gets the site's system files, and yours only where the site
lacks one that the job brought. With `--software site`, its listings of its own installation and of the system's directories are the site's,
and are not checked against yours.

## Environment and limits

As under `sbatch`, ranks and steps get your variables, exported functions, umask and soft limits. The site's `PATH` and
`LD_LIBRARY_PATH` come after yours, and `getpwuid` gives your home. Except in a [batch job](../../docs/batch-scripts.md#modules), load modules before you submit: a script that calls `module load` is refused, unless it is a
login shell or sets the site's modules up itself. A call in a here-document fails the job only if it runs, unless a script replaces `PATH`. On a machine with no modules, so does one
in a `case` or a sourced file, and one behind `command -v module` is passed over.

| Stays behind | Such as |
|---|---|
| Variables that logins, queues and launchers set | `HOSTNAME`, `TMPDIR`, `SSH_TTY`, `FLUX_JOB_ID`, `PMI_RANK`, `FI_PROVIDER`, `SLURM_*`, `MPICH_*`, `OMPI_*`, `UCX_*`, proxies. `TEMP=15`, `FLUX_SCHEME` and the index in a queue's array go. |
| Variables that look like secrets, since a job is stored and sent to other sites | Names with `TOKEN`, `SECRET`, `PASSWORD` or `KEY`, unless the value is a small number or a yes or no; values that hold a password, a private key or a long random word |
| Limits that count for a whole account | Processes, pending signals, message queues, priorities |

`--env NAME` passes any variable, and `--dry-run` lists those that look like secrets. If the job's command, its program, a Python module beside
its script, a package of your own that it imports or a text input of up to 1 MiB names one, the job is refused until `--env NAME` passes it or `--env NAME=` empties it. A process
that asks `getenv` or Python's `os.environ` for one fails the job in the same way, except for `AWS_*`, which libraries ask for as they start. A secret with an ordinary name
and value cannot be recognised, and is stored with the job: leave it out with `env -u NAME towline ...`.

A queue's variables are true or unset. They describe a rank's cell as its node, so they never change at a move.

| Variables | In a job |
|---|---|
| `SLURM_PROCID`, `_NTASKS`, `_CPUS_PER_TASK`, `_LOCALID`, `_NODEID`, `_NNODES`, `_JOB_NAME`, `_SUBMIT_DIR`, `PBS_NP`, `PBS_O_WORKDIR`, and their other spellings | True. Within a queue's job, the directory stays that job's. |
| `SLURM_ARRAY_TASK_ID`, `_COUNT`, `_MIN`, `_MAX`, `PBS_ARRAY_INDEX`, `LSB_JOBINDEX`, `SGE_TASK_ID` | True in an array. If your shell has its own, a job that names one is refused until you unset it or pass it with `--env`. |
| `SLURM_JOB_ID`, `PBS_JOBID`, `SLURM_JOB_NODELIST`, `PBS_NODEFILE` and the like | True in a [batch script](../../docs/batch-scripts.md). Within a queue's job, the id stays that job's and the nodes are the ranks, unless you give a `--key`. Otherwise unset. MPI libraries never see them. |
| All others | Unset |

Shell code that takes the value of an unset one is refused, unless it gives a default or depends on a test for that queue. If your shell had the variable, the same goes for other code and text
inputs, and a program that asks for it fails. Then a test counts only if its own `if`, `&&`, `||`, `exit` or `return` keeps the
read from running, and shell code that takes a variable's name from data is refused. `--env NAME=VALUE` sets any of them, and `--env NAME=` leaves it unset.

A node whose hard limit on the stack is below your limit fails the job, and names the `ulimit` that would do. So does a node whose limit on
open files is below both yours and 65,536. Lower limits on memory, file size and processor time are the allocation's: they apply, and a job
that fails names them. The limit on open files is at least 1,024, and no core file is written, whatever a script sets.

## How it works

`programs/` chooses what goes, and `protocol/software.py` gives the layout of the job's bundle. On a node, a process asks its
proxy (`pilot/software/`) about each path that leaves the working directory, each `exec` and each `dlopen`. The proxy follows the
loader's rules in your namespace, fetches what is needed, and gives the loader a search path and a folder of links. A process that needs
another build of a library than its neighbours gets a private folder. An answer that cannot change is
left in the run directory, so only the first process on a node waits for it.
