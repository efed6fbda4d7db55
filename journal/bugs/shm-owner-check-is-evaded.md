# Some ways to another rank's file in /dev/shm did not fail the job

Fixed. Found by a model that tested the rule that each name there has one owner (`pilot/files/outside/shared_memory.py`).

**How it showed.** With two ranks under `towline run`, `cat /dev/shm/X` of the other rank's file failed the job, as it should. `cat /proc/self/root/dev/shm/X` and `LD_PRELOAD=/dev/shm/X` ended well.
On two hosts the file would be missing, so the result depended on placement. The loader only warns of a preload that it cannot find.

**Two causes.**

1. The walk of a path stopped where it entered `/proc`, and left the rest to the kernel. So whatever lay behind `root`, `cwd` or `fd/N` escaped every judgement, and not only this one.
2. The loader and the kernel try files unseen: preloads, audit libraries, each library on the search path, the argument of `dlopen`, and a script's interpreter.

**Fix.** The walk asks the kernel to which directory such a link leads, and goes on from there (`pass_kernels_directory` in `native/files/mapping.c`). The proxy already works out every path that the loader
will try, so it now checks the owner of those in `/dev/shm` (`View.check_owner`). It learns the asking process from the socket's credentials. Such an answer is not kept for the node, since it depends on the rank.
The proxy is not told of `LD_AUDIT`, nor of a program that is given to the loader, so a starting process reports those itself.

| Option | Why not |
|---|---|
| Take `/proc/ID/root` off the text of a path | It misses `cwd`, descriptors, relative paths and links to them. |
| Report the libraries that a process has loaded from `/dev/shm` | The wrong answer comes on the node where the file is missing, and there nothing is loaded. |
| Hand the loader's calls to the proxy | The loader cannot bear `EINTR`, and each start would take hundreds of trips. |
| Refuse `/dev/shm` in `LD_LIBRARY_PATH` | A rank may well keep its own libraries there, and a person's files there are inputs. |

**A wrong step.** The first constructor took `argv` and the environment as arguments, and every process crashed: link-time optimisation joins a library's constructors into one, which passes none on.

**Left for later.** A later test of 41 ways found three more: [shm-owner-check-misses-static-tools](shm-owner-check-misses-static-tools.md).

**Tests.** `test_another_ranks_use_fails_the_job_on_any_node` in `tests/files/test_shared_memory.py`, and `test_what_the_loader_or_the_kernel_tries_counts_as_a_use` in `tests/end_to_end/test_shared_memory.py`,
which also checks that the owner may do each of these things.
