"""The control store: where the coordinator keeps its records, and how a replica comes to lead."""
