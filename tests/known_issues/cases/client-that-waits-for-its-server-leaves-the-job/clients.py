"""Clients try again until their server listens, and keep the connection. That is done 500 times, since it is a race."""

import multiprocessing
import os
import socket
import sys
import time

CLIENTS, PORTS, kept = 8, range(21000, 21500), []
listening = multiprocessing.RawValue("i", 0)
for _ in range(CLIENTS):
    if not os.fork():
        for port in PORTS:
            while "told" in sys.argv and listening.value < port:
                time.sleep(0.001)
            while (client := socket.socket()).connect_ex(("127.0.0.1", port)):
                client.close()
            client.recv(1)
            kept.append(client)
        time.sleep(600)
for port in PORTS:
    time.sleep(0.05)
    with socket.create_server(("127.0.0.1", port)) as listener:
        listening.value = port
        for accepted in [listener.accept()[0] for _ in range(CLIENTS)]:
            accepted.close()
open("connected", "w").close()
time.sleep(600)
