"""The global runtime: the queue, epochs, and the commit of checkpoints and output."""
