# Overwrites stay slow after another node has unmapped the file

Found by a model that tried to break the fix of [mapped-large-flag-shows-early](mapped-large-flag-shows-early.md), whose file has the design.

**How it showed.** Across 20 ms, 300 overwrites took 15 s, and no measurable time before that fix.

**Kept, as that fix's cost.** No node learns that a file has been unmapped, so it lasts until the next move. The bytes are right.
