"""Answers the processes that the file table does not let go on."""
