"""Checks that a program can run under Towline, and finds what must travel with it."""
