# Fortran members each open one new stream with `position='append'` and write it with `pos=1`, and their versions are silently joined

**Fixed.** A stream that is opened on an empty file no longer counts as opened to append, so the two versions are rivals. The price is that sound appenders to a new stream are turned away too, with the usual message. `tests/end_to_end/test_no_rivals.py` shows it.

Kind: wrong answer
Rank: 3
Area: Chains
Promise: `docs/workflows.md`, unordered jobs that write different versions of one file fail
Trigger: Two unordered members open a file that does not exist yet with `access='stream', position='append'`, and their first `write` has `pos=1`.
Expected: The second fails, or the file has only its version.
Got: Both complete, and the file has both versions.
Cause: In an empty file the first byte is at the end too, so `Replica._as_append` takes the write for an append.
Repeats: every time
Control: Passes without `position='append'`.
Avoid: Give each member a file of its own.
Made by: 59b3d785
Found by: a model fixing [the same for `rewind`](rewound-fortran-files-are-joined.md)

That fix looks at the statement, which does not help here. A sound appender that asks for its position and passes it as `pos` also writes at 1 in a new file, so failing such writes would turn it away.
