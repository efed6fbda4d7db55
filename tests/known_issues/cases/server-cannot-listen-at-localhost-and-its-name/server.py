"""As `redis-server --bind 127.0.0.1 $(hostname)` does."""

import socket

listeners = [socket.create_server((host, 6411)) for host in ("127.0.0.1", socket.gethostname())]
print("it listens at both")
