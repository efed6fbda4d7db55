# What goes with a job: libraries and environment variables

## Libraries: always, or only where a site lacks them

Sending only what a site lacks looks thriftier, but then a job that starts at one site binds that site's `libgfortran`, and a
sibling member binds another's: results would depend on placement. So every library but glibc and MPI travels and comes first
on the path. They are content-addressed, so 300 members cost one copy a site.

glibc cannot travel without its loader. Interpreters cannot either: they find their standard library relative to the
executable, so a copied `python3` starts and then fails on its first import. Both are the site's.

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
