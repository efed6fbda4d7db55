# Second readings since `1f2d0dd5`

A model that wrote none of these changes read them. The verdicts are model-labelled.

| Change | Verdict |
|---|---|
| `99a0361b` and `3d551dac`: the checker and a cancelled delivery | Right by `docs/delivery.md`, and narrow: it needs both a cancel and a status that says that files are missing. It is wide in one respect. In that state any `hist.N` of one record's size passes as a first version, also one that the program never revisits. Every other run compares those bytes. |
