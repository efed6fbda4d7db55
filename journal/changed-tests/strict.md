# Changed tests: strict centres

| Commits | Tests | Verdict |
|---|---|---|
| 33f218d1, 0db4b2bb | Five new files; no existing test changed | Nothing is less strict |
