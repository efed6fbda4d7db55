"""A sender gives up half-way. Its reader reads to the end, and tells a whole transfer from a broken one by the reset."""

import os
import socket
import struct
import sys
import time

with socket.create_server(("127.0.0.1", 0)) as listener:
    reader, sender = socket.create_connection(listener.getsockname()), listener.accept()[0]
sender.sendall(b"half")
if sys.argv[1] == "linger":  # the usual way to abort a connection
    sender.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
else:  # as when it dies before it has read the next request
    reader.sendall(b"next")
    sender.recv(1, socket.MSG_PEEK)
sender.close()
with open("state", "w") as state:
    state.write("closed")
while "wait" in sys.argv and not os.path.exists("go"):
    time.sleep(0.1)
try:
    print("the whole transfer is", reader.makefile("rb").read())
except ConnectionResetError:
    print("the transfer broke off")
