# Making the loader take the library that the proxy chose

The proxy follows the loader's rules and picks a file. The loader then searches again by the bare name, through folders that other
processes fill. Several wrong answers came of that. Only the chosen options were built.

| Option | Verdict |
|---|---|
| Replace a link when a later search differs | Another process may be between its answer and its use. |
| A folder of links for each process | A `mkdir` for each `exec`, and answers could no longer be kept. |
| Open each need first, by its path | Loads it before its user's symbols, keeps it for life, and fails without a soname. |
| **A name in a shared folder keeps its first meaning; a process that differs opens a stub** | Chosen. |

The stub is a library with no code, written by the proxy. It needs the target and then all of its needs, and its `DT_RPATH` is a private
folder of links. The loader maps all of a file's needs before any of theirs, so scopes, flags, errors and `dlclose` stay as they were. It also
replaced the list of libraries to open first for an absolute `DT_RPATH`. `dlinfo` skips the stub.

A library that is loaded by a link must still learn its folder. Links therefore lead to paths that hold on every node, and a process
reads them at its start and at each `dlopen`, and renames its link maps. `dladdr` may run where `malloc` may not, so it only reads the link.
Processes below level 2 cannot do this, so their libraries are linked no more often than before.

The test builds three installations with the same library names and random run paths, and compares every order with a plain run.
