"""What the job's owner does to its files while it runs: looking, putting, and having them delivered."""
