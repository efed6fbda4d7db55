"""A node's evidence for the success check."""
