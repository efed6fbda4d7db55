"""The steps that scripts launch."""
