"""Runs a site's daemons in a chain of overlapping batch jobs, for `daemons = "batch"`."""
