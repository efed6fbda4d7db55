# A delivered link leaves a needless `.yours`

Open. Nothing is lost, and `run` names the copy.

A job makes `out/hist` and the link `out/latest`, under `towline run --deliver out:SITE:$PWD`. At the end `out/latest` is the link, and `out/latest.yours` is a second copy of `hist`.

A link is delivered as the file that it leads to. The write-back then wants the link itself at that name, and takes the file for the user's.
A fix must show that the file equals the link's target before removing it, since the user may have changed it.

**Test.** `tests/known_issues/test_delivery.py`.
