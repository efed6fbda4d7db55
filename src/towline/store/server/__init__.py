"""A store server: what it keeps on disk, and how it copies, checks and collects."""
