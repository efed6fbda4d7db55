"""Writes jobs' files to directories at this server's site. `protocol/delivery.py` has the steps."""
