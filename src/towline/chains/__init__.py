"""Gives a job the changes of those that it follows."""
