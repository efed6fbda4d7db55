# Six small faults of the page and `status`

**Fixed.** A model testing the web page found them.

| Fault | Fix | Test |
|---|---|---|
| An array with a stuck member promised an end, ever later | There is no estimate while one is stuck or silent. | `tests/coordinator/test_timeline.py` |
| The filter lost an array whose legs have other names | A row also goes by its first leg's name. | `tests/web/test_members_behind.py` |
| "Jobs there stand still" came at the start of a cut-off | It says that they do so once their lease has run out. | `tests/web/test_using_the_page.py` |
| "It waits for jobs 53,57" named one that had completed | The status leaves those out. The scheduler is not told of each, as that would wake a whole array at every end. | `tests/coordinator/test_needs.py` |
| Losses of under a second read "0s" | The page leaves them out, as `status` does. | `tests/web/test_members_behind.py` |
| At 1,280 px the jobs became cards, under a header that lined up with nothing | The table gives up spare room first, and the cards' header says that it sorts. | `tests/web/test_members_behind.py` |
