"""A job's files as pages of inodes, so that a cut stores only the pages that have changed.

`records.py` has a page, `tree.py` the manifest that lists the pages, and `names.py` the job's directories and ids.
journal/paged-trees.md has the design.
"""
