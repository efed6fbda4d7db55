"""The success check."""
