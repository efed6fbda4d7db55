# Figures, commit by commit

These are the pages of `docs/performance/` as they stood at `30c39928`. They have every case that was measured, the ranges, the fuller methods, and the comparisons with earlier commits.
They are not kept up. The manual now gives only the newest figure for each thing, beside its target or rival.
