# For a static tool that prints to a batch script's log, `$!` is not the id that the tool has for itself

**Open.** `tests/known_issues/cases/static-tool-has-another-pid/` shows it.

Kind: broken promise
Rank: 3
Area: Files
Promise: BS1
Trigger: `./tool &` with its output left to the script's log, and a use of `$!` other than `kill` or `wait`.
Expected: `$!` is what `getpid` gives the tool.
Got: The id of its parent.
Cause: `native/launcher/relay.c` takes the tool's place, so that the script's next line comes after the tool's last. A copier beside the tool would keep the id and lose that order. No other design has been tried.
Repeats: every time
Control: the same tool with its output in a pipe
Avoid: Start such a tool as `./tool > >(cat) 2>&1 &`.
Made by: 8199caa1
Found by: a model testing recent fixes
