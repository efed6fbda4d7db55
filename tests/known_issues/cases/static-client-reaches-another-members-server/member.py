"""Each member runs a server of its own at the same port, and asks it with a small tool. The first stays until `go` exists."""

import os
import socket
import subprocess
import sys
import threading
import time

member, port = sys.argv[1:]
listener = socket.create_server(("127.0.0.1", int(port)))


def serve():
    while True:
        with listener.accept()[0] as client:
            client.sendall(member.encode())


threading.Thread(target=serve, daemon=True).start()
print(f"member {member} got the answer of member {subprocess.check_output(['./ask', port], text=True)}")
open("asked", "w").close()
while member == "1" and not os.path.exists("go"):
    time.sleep(0.1)
