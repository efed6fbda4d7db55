# Before Linux 5.8, a raw system call can see the node's own files and ids

Admitted by the manual, and reproduced by a model that fixed bugs, with the filter of such a kernel.

**Until it was fixed.** That kernel can only allow a call or kill its process. An inline look at a path is allowed in a job that has the site's software, and reaches the node's
file. An inline call with a made-up process id finds nobody. A raw mapping can keep old bytes ([files.md](../../docs/files.md#static-programs-go-programs-and-raw-system-calls)).

Killing such looks in every job was built, and makes the test pass. It was undone: the filter cannot see the path, so it would also kill a tool that rightly reads the
site's files, and any site's program that runs on a C library of its own.

Tracing each of the job's programs that has the bytes of a `syscall` was built too, and gave a raw `stat` the job's file. But
[nearly every large program has those bytes](raw-call-at-loaders-offset-sees-site.md), so it was undone.

**Fix.** Such a binary is found by decoding it, and is refused or kept off the node. See [raw-calls.md](../raw-calls.md).

**Test.** `tests/image/test_raw_calls.py`.
