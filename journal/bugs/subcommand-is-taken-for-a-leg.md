# A program's subcommand follows its run, and the success check fails the job if the main file does not spell that word

**Fixed.** `test_a_tool_may_be_named_in_a_module_or_only_in_compiled_code` shows it.

Kind: failure
Rank: 2
Area: Ends
Promise: J18; B13
Trigger: `python3 model.py run; python3 model.py plot`, where the subcommands are in a module that `model.py` imports. A C++ program that compares a `string_view` with "plot" does the same under `g++ -O2`, which puts the word in its code.
Expected: It completes.
Got: "its last leg, `python3 model.py plot`, did not give 'Normal end'".
Cause: `are_case_names` in `pilot/lead/case_names.py` searches only the one file, or in a binary the one segment, that holds the text. `docs/jobs.md` states the rule, but the C++ source does spell the name.
Repeats: 2 of 2. Release 1d6c495b passes.
Control: Completes if `model.py` has the word in a comment.
Made by: f45fe5d9
Found by: a model testing the newest fixes

**Fix.** A script that imports or sources anything is no longer searched for its tools' names, so its unlike legs [stay unchecked](unlike-serial-leg-passes-success-check.md). In a binary, a word's first four letters in the code count as its name. Following each import was rejected, since installed packages may hold the names too.
