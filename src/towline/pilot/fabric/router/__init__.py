"""The proxy's processes for messages between nodes, kept apart so that storing a checkpoint never delays one."""
