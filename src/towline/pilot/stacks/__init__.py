"""Reads the stacks of a job's processes, on request and when one crashes. It needs no right to trace them."""
