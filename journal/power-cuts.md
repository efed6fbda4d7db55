# Cutting the power under the new path of copies

**The question,** which one machine cannot answer, since its processes share a page cache. Writes, copies and read-backs now overlap, and hosts take work as they are free.
If store hosts and the leader lose their unsynced writes in the middle of that, is every checkpoint that had counted still whole at two sites?
