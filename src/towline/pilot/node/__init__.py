"""One incarnation on one node: its parts, its processes and its side of a cut."""
