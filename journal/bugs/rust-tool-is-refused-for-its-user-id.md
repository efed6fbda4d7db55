# `uv` was refused for an inline `getuid`

Found by a model that decoded a few popular wheels.

**Cause.** `uv` has `getuid`, `geteuid`, `getgid` and `getegid` inline, most likely from the `rustix` library's fallback for `faccessat2`, which only compares them. All four were refused.

**Fix.** They are allowed, as `uname` is. A job's user id is that of the site where it first ran, so no result that shows it is independent of placement anyway. The price is that after a move to another account,
an inline call gives another id than the C library. That was [mended later](inline-getuid-differs-after-a-move.md).

| Option, by reasoning | Why not |
|---|---|
| Keep such a job off sites with another account | It could then never move between centres. |
| Answer the call from the proxy | The same for `getpid` made calls fail under a fast timer: see [raw-call-gives-the-nodes-id](raw-call-gives-the-nodes-id.md). |

`uv run` still fails, because it changes files by raw calls. With `--no-cache` the job ran three times and the cause read only `KeyError(b'.lock')`, from a name that the model of the job's files lacks
when the C library removes it. A small case with BusyBox had not shown that, but `uv` itself did. The model now says that the file was created without the C library, and the job fails at once
(`tests/files/test_unseen_names.py`).

**Test.** `tests/programs/test_raw_calls.py`.
