# `{column:quoted}` was refused after a namelist's comment with a lone quote, as in `! 5' grid`

**Fixed.** A model noted it while fixing quoted cells. `test_a_lone_quote_in_a_namelists_comment_opens_nothing` shows it.

**Cause.** `client/shell_quoting.py` took a lone quote for an apostrophe only after a letter, so the rest of the file passed for a quoted string.

**Fix.** One after a digit is taken so too, if a `!` stands before it in the line. A first form took it after any digit, and was dropped: in a script that quote may really open a string, in which a cell would run as code.
