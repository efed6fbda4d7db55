"""What every part needs to know of a job's processes: /proc, their ids and signals, and calls made in their name."""
