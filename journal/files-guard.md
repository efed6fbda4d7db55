# Stopping file calls that bypass the shim

A static or Go child could append to a file outside the working directory. Nothing noticed, and a restart repeated the append.
A raw read could also return a placeholder's zeros, found only by the access time.

| Option | For | Against |
|---|---|---|
| Refuse at `exec` what the shim cannot see | Any kernel | Misses raw calls in dynamic programs, and refuses tools that only read. |
| Landlock | Knows paths; no cost | Needs Linux 6.2 to cover `truncate`, so RHEL 8 needs a second mechanism. The program gets `EACCES`, and the job learns nothing. Cannot help a raw read. |
| seccomp that kills | Any kernel from 4.17 | Blind to paths: `/dev/null` is a file like any other. |
| **seccomp with a listener, and killing where there is none** | One filter. The proxy names the file, and can fetch content first. | About 0.1 us on each `read` and `write`. |

Only the last two were built; they are the same filter with two actions.

The prototype rejected seccomp because each call costs 100 us or more, and because a signal could repeat an emulated write.
Neither applies: the shim's own calls pass, and the proxy never makes a call for a process, it only lets it go on.

## Telling our calls from others

A filter outlives `exec`, and addresses change, so the instruction pointer is no use. The shim puts a constant in the unused sixth
argument, or in the upper half of a descriptor, which the kernel ignores. The register is cleared afterwards, or the program's next
raw call would inherit the mark. This is no defence against a program that means harm, and need not be.

A descriptor can carry a change past a filter that looks at opens: `static_tool >> /outside/log`. So no descriptor for a file
outside can write. gfortran's `O_RDWR` opens become read-only ones, and a write through the C library still fails the job by name.

## Wrong guesses

- *The loader only reads 832 bytes of each library.* It also `pread`s glibc's table of segments: two trips to the proxy for each
  `exec`. 300 runs of `/bin/true` took 2.4 to 4.4 s against 1.1 to 2.2 (real processes, 16 cores at a load of 55). Those reads now
  pass, and the count of trips is 0.
- *Every raw `mmap` can go to the proxy.* The loader maps `ld.so.cache` in each `dlopen`, and a handler without `SA_RESTART` would
  make that fail. Private mappings pass, which leaves them to the access time.
- *Go programs have a Go build id.* Debian's do not. They are now known by their sections.
- *Patching glibc's `wait4` shows a child's `SIGSYS`.* The image library makes that call itself.
- *An ioctl on the listener always completes.* A fault run hung once in about 900 faults, in a freshly started `sleep`, when the
  loader's reads still went to the proxy. A signal can break off the answer, which Python does not repeat, or make the listener poll
  as failed, after which uvloop drops it. Both are now handled. The first is tested with injected errors. Real signals, thousands a
  second over 48,000 calls, provoked neither in three runs of the old code, so the cause of that hang is likely and not proven.

## Inputs outside

A forcing file with the same path and other bytes at a second site changed the result in silence. Copying every file that is read
was rejected for its size. Each node fingerprints a file at its first open, tells the others, and the first node keeps the list
in each checkpoint. Samples bound the cost at 16 MiB a file, and so can miss a small difference in a large one.
