# Generating the layouts that C and Python share

**The problem.** Some 35 structures and over 100 constants were written twice, once in C and once in Python. Only sizes were pinned, and only of 22 structures. Two fields could change places, or an enum gain a member in
the middle, and nothing would say so until a job misbehaved.

**What was chosen.** The C is the source, since the comments that explain each field are there. `scripts/generate_layouts.py` compiles each file with debugging information, and writes ctypes structures and constants into
`src/towline/host/layouts/`. It takes about 3 s of CPU. Hot paths still use `struct`, through `packer`, which takes the fields by name and refuses a wrong order. The router still reads words of a memoryview, at generated positions.

| Option | Why not |
|---|---|
| Python as the source, and generated headers | The C needs `_Atomic`, `_Alignas`, unions and pointers, so this would be a small language of its own, and the comments would leave the code that they explain |
| Parsing the headers, with pycparser or cffi | They would have to lay the structures out as the compiler does, and know GCC's extensions |
| Generating at each build | Every install would then need pyelftools before its dependencies are there, and `mypy` a build. Committed modules also show a moved field in the diff, which matters since restored processes keep their C |

A test fails if a generated module is out of date, and another holds offsets of the last release.

**That nothing changed.** Before the hand-written layouts were deleted, each of their fields was compared with the generated one for offset and size, and each `struct` format by unpacking the same bytes with both. That was not enough. The node's
file was first written as the whole `struct node` and then its table, but that structure's size is rounded up to 512 bytes and the table begins at 384. Tests caught it, and the files that the old and the new code write were
then compared byte for byte too.

**Left by hand.** Messages of two words that the C writes from an array; the lab's disk switch; the order of the shielded signals and of the vDSO's calls, which are tables and not types; and constants of `protocol/` and `store/`,
which lie below or beside the generated modules and belong to stored formats. A test compares those last ones with the C.

## One home for shared process code

The files and software parts imported seven modules of `pilot/image/`. Those are now `pilot/process/`, and `import-linter` holds the parts to an order: `image`, `software`, then `files` and `fabric`, which know nothing of each other.
