"""The only code that reads shell text."""
