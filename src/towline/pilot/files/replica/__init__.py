"""This node's copy of the job's files: the model, the disk, and the table that its processes share."""
