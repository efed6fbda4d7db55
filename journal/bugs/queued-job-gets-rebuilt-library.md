# A script reaches its library through a link, and the job silently loads a build that was made after its submission

**Fixed.** `test_a_link_on_the_library_path_leads_to_the_build_that_was_submitted` in `tests/cli/test_loader.py` shows it.

Kind: wrong answer
Rank: 2
Area: Software
Made by: the fix of [script-gets-library-of-submitting-shell](script-gets-library-of-submitting-shell.md). No release had it.
Found by: a model that tried to break that fix

On one machine, the script named `current/lib`, where `current` led to the folder whose library had gone with the job. The link had not gone, so the search took the path for one of the machine's own, and loaded the live file.

The search now follows such links first, and takes the job's copy if they lead to one.
