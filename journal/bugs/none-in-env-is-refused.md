# `None` in a Python `Job`'s `env` is refused, even if the job never reads that variable or means the text "None"

**Open.** `tests/known_issues/test_programs.py` shows it.

Kind: refusal
Rank: 3
Area: Clients
Trigger: `Job(env={"LIMITER": None})`, where the program ignores the variable or understands "None".
Expected: It runs, as under `1d6c495b`, which passed that text. Its manual showed no such value, and the field's type excludes it.
Got: `ValueError`, with the variable's name and the remedy.
Cause: `_make_plain` in `client/job.py` cannot know what the program makes of the variable.
Repeats: every time
Avoid: Leave the variable out, or write `"None"`.
Made by: [the fix for a missing value that became a text](python-api-passes-none-as-text.md)
Found by: a model that compared the new refusals with `1d6c495b`

| Rejected, by reasoning | Why |
|---|---|
| Passing the text again | `env={"OUT": os.environ.get("OUT")}` would again write to a folder named `None`, in silence. |
| Leaving the variable unset | A job that meant the text would run with its default, in silence. |
