"""Datasets, as all but a store server see them. `protocol/datasets.py` has the rules."""
