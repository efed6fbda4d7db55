# Submitting thousands of members

5,000 members with a tiny folder each took over a minute, against one second with one folder. The limit is the client's own work:
it must look into every folder, at about 1.5 ms each.

All figures are from `benchmarks/submit_many.py` on a busy machine, one run each. The first two ran under the profiler.

| Step | Members | Time | Stores' CPU |
|---|---|---|---|
| At the start | 1,000 | 54 s | 61 s |
| Know binaries by content, and make one root durable | 5,000 | 33 s | 26 s |
| Read that root's manifests in batches | 5,000 | 11.8 s | 7.8 s |

I had expected the stores alone. But 19 of the first 54 s were the client decoding the same model's instructions for every member,
because the cache went by path, and each folder has a link of its own.

The rest was making 1,000 roots durable, each with its own requests, syncs and pulls at two sites. Three cures were weighed:

| Option | Against it |
|---|---|
| Keep one root for the whole array | Removing a member would free nothing, and one lost chunk would lose them all. |
| Let a request name many roots | It changes the stores' protocol, and the bookkeeping of every copy. |
| **One root that names them all, only until the jobs are accepted** | The coordinator must know that it leaves none out. So it works the digest out itself. |

Each job's own root is then recorded where the list was found whole, and the list is collected.

Packing different members' files into one chunk was not tried. Each member would read 4 MiB for its hundred bytes.

What is left is mostly the client: about 1 ms a member to resolve its program, spread over dozens of functions, and 0.5 ms to list
and store its folder. Members whose folders are alike could share one resolution. But what a script needs depends on which files
exist beside it, and I found no cheap test of "alike" that is sure.

## From 11.5 s to under 10

A timeline on an idle machine of 8 cores showed that "mostly the client" was only half true: 5.0 s to examine the members, 0.7 to list them, 1.4 to
upload, and 4.7 waiting for the second site.

| Step | Time |
|---|---|
| At the start | 12.4 s |
| Read the environment once, and resolve each path once: examining takes 3.6 s | 10.6 s |
| Read four batches of manifests at a time (beside an idle lab) | 11.3 s: no gain by itself |
| And begin the second copy during the upload: the wait takes 2.4 s | 8.1 and 8.9 s |

The guess from a sampling profile was SQLite, since threads queued for the index. A trace of the stores' requests showed round trips instead: forty
small pulls, each of 0.1 to 0.3 s.
