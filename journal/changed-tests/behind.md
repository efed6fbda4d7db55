# Tests that changed with the account of each member's time

The verdicts are model-labelled, by a model that did not write the change.

| File | Verdict |
|---|---|
| `tests/coordinator/test_promises.py` | As strict. It expects the node's name in a message. |
| `tests/promises/users.py` | As strict. It blanks only the new fields, which change every second. |
| `tests/simulation/parts.py` | It only gains stubs. |
| `tests/web/test_using_the_page.py` | Slightly weaker, and not yet mended: `rows()` would miss a cell that the style sheet hides. |
