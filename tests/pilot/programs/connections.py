"""TCP between any two processes, with bytes unread, ends closed and connections not yet accepted: see plans.py."""

import os
import select
import socket
import subprocess
from dataclasses import dataclass, field

from plans import CELLS, EVERYONE, ME, await_name, note, plan, run, some_bytes

HOST, MOST_UNREAD = os.environ.get("OWN_HOST") or socket.gethostname(), 30_000


@dataclass(eq=False)
class Connection:
    users: tuple[str, str]  # the client and the server
    unread: list[int] = field(default_factory=lambda: [0, 0])  # by the end that is to read them
    has_ended: list[bool] = field(default_factory=lambda: [False, False])  # likewise
    sock: socket.socket | None = None  # this process's
    listener: socket.socket | None = None  # until it has accepted

    def end(self):
        """The server accepts only once it must."""
        if self.listener:
            self.sock, peer = self.listener.accept()
            self.listener = self.listener.close()
            note(self.take(80).decode().strip() == f"{self.sock.getsockname()} {peer}", self.sock.family.name)
        return self.sock

    def take(self, count):
        data = b""
        while len(data) < count and (more := self.end().recv(count - len(data))):
            data += more
        return data


connections, abandoned, spare = [], [], [socket.socket()]


def connect(step):
    users = tuple(plan.sample(EVERYONE, 2))
    by_loopback = any(set(users) <= set(cell) for cell in CELLS) and plan.random() < 0.5
    connections.append(connection := Connection(users))
    address_file = f"{os.environ['TMPDIR']}/address{step}"
    if users[1] == ME:
        connection.listener = socket.create_server(("127.0.0.1" if by_loopback else HOST, 0))
        with open(f"{address_file}.new", "w") as file:
            print(*connection.listener.getsockname(), file=file)
        os.rename(f"{address_file}.new", address_file)
    elif users[0] == ME:
        await_name(address_file)
        with open(address_file) as file:
            host, port = file.read().split()
        connection.sock, spare[0] = spare[0], socket.socket()
        with select.epoll() as epoll, connection.sock.dup() as copy:  # both predate the connection
            epoll.register(connection.sock, select.EPOLLOUT)
            connection.sock.connect((host, int(port)))
            connection.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            note(step, [events for _, events in epoll.poll()], copy.getpeername() == (host, int(port)))
        connection.sock.sendall(f"{connection.sock.getpeername()} {connection.sock.getsockname()}".ljust(80).encode())


def some_direction(step):
    """A connection, and the end that is to read."""
    if not connections:
        connect(step)
    return plan.choice(connections), plan.randrange(2)


def put(step):
    (connection, to), data = some_direction(step), some_bytes(1, 100, 9000)
    if not connection.has_ended[to] and connection.unread[to] < MOST_UNREAD:
        connection.unread[to] += len(data)
        if connection.users[1 - to] == ME:
            connection.end().sendall(data)


def take(step):
    connection, to = some_direction(step)
    count = plan.randint(0, connection.unread[to])
    connection.unread[to] -= count
    if connection.users[to] == ME:
        note(step, connection.take(count))


def flood(step):
    """More than any buffer holds, from a child. A file that was written before must be seen after."""
    (connection, to), data = some_direction(step), some_bytes(10, 100) * plan.choice([1, 10_000, 120_000])
    if connection.has_ended[to]:
        return
    count, connection.unread[to], name = connection.unread[to] + len(data), 0, f"{os.environ['TMPDIR']}/flood{step}"
    if connection.users[1 - to] == ME:
        with open(name, "wb") as file:
            file.write(data)
        subprocess.run(["cat", name], stdout=connection.end(), check=True)
    elif connection.users[to] == ME:
        note(step, connection.take(count), os.path.getsize(name))


def shut_down(step):
    connection, to = some_direction(step)
    if not connection.has_ended[to] and connection.users[1 - to] == ME:
        connection.end().shutdown(socket.SHUT_WR)
    connection.has_ended[to] = True


def close(step):
    """The other end reads the rest only at the very end. It may not even have been accepted by then."""
    connection, first = some_direction(step)
    connections.remove(connection)
    if connection.users[first] == ME:
        connection.end()
        note(step, connection.take(connection.unread[first]))
        connection.sock.close()
    elif connection.users[1 - first] == ME:
        abandoned.append((connection, 1 - first))


def at_end():
    for connection, own in abandoned:
        connection.end()
        note(connection.take(connection.unread[own] + 1))
    for connection in connections:
        if ME in connection.users:
            connection.end()
            note(connection.take(connection.unread[connection.users.index(ME)]))


run([connect, connect, put, put, put, put, take, take, flood, shut_down, close], at_end)
