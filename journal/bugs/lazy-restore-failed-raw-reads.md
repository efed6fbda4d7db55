# A lazier restore failed raw reads on old kernels

Fixed, and never released. Found by a model that ran `tests/files` with no content brought in advance.

**How it showed.** On a kernel before 5.8, a program read one of 200 small inputs by a raw system call, and got zeros. The audit fails such a job, so no wrong answer counts, but the job had run before.

**Cause.** A directory of up to 16 MiB used to be brought whole at each start. For quicker cycles, that was limited to 100 files. That changes only the speed where every reader asks the proxy or is held by the
kernel, and an old kernel cannot hold a read.

**Fix.** The limit of 100 files applies only on a newer kernel. Nor does it apply to a job of an earlier release, whose library stays as it was. A new job in a container that has taken the only seccomp listener
still fails by name: that a filter has no listener shows only once a process starts.

**Tests.** The last two in `tests/files/test_many_files.py`.
