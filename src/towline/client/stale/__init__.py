"""Finds the jobs that used an outdated file."""
