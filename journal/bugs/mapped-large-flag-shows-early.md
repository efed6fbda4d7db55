# Two large writes to one mapped file may show in either order

**Open.** Found by reading, by the model that fixed [mapped-flag-shows-before-data](mapped-flag-shows-before-data.md). One run of 40 rounds
did not show it.

Writes of over 1 KiB to one file are fetched together (`pilot/files/kept_current.py`). Fetching them in turn would cost a round trip each,
and a fetch may still get bytes that were written later. No fix was built.
