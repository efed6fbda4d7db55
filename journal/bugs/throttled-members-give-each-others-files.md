# With `%1`, `--input-from` takes the files of earlier members from each later one too

**Open.** `tests/known_issues/cases/throttled-members-give-each-others-files/` shows it.

Kind: wrong answer
Rank: 2
Area: Chains
Avoid: Use a limit above 1.
Made by: the fix that lets members under `%1` follow each other
Found by: a model that tried to break the fixes
