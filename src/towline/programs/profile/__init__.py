"""What the submitter's login profile does."""
