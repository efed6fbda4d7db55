"""The leader's state: events in, instructions out. It knows nothing of sockets, disks, clocks or asyncio."""
