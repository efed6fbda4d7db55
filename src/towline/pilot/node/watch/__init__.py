"""Judges a node's health and its processes' progress."""
