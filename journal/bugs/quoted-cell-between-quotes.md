# A cell ran as code in `"{a:quoted}"`

**Found** by reading. Between double quotes, the single quotes that `:quoted` adds are plain text. A value with a space came out with stray quotes, and `$(...)` in one was run. The manual said to leave the quotes
out, but a shell's users add them by habit.

**Fix.** A value that needs quotes is refused if its placeholder stands directly between a pair. Quotes further away are not looked for, since that would mean parsing each template as shell code again.

**Test.** `test_quotes_around_a_quoted_value_would_undo_its_own`.
