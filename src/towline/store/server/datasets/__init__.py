"""A store server's part in `--dataset`. `protocol/datasets.py` has the rules."""
