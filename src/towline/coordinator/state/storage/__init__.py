"""Copies, retention and room."""
