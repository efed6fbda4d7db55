"""Saves the job's files at a cut, and lays them out again on another node.

`frozen` keeps the files as they were until they are stored, `packing` fills chunks, and `pages` keeps the listing.
`parts` has what each node stores and how that is joined, and `layout` rebuilds a replica from it. `former_parts` and
`last_set` serve the checkpoints of earlier releases.
"""
