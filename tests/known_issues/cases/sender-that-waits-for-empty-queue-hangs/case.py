import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "_lib"))
from node_machine import CONTROL, machine, run

PROGRAM = """import fcntl, socket, struct, termios, time
listener = socket.create_server(("127.0.0.1", 0))
sender = socket.create_connection(listener.getsockname())
reader = listener.accept()[0]
sender.sendall(b"x" * 1000)
unsent = lambda: struct.unpack("i", fcntl.ioctl(sender, termios.TIOCOUTQ, bytes(4)))[0]
give_up = time.monotonic() + 15  # without this, the sender would wait for ever
while unsent() and time.monotonic() < give_up:
    time.sleep(0.05)
print("unsent:", unsent())
sender.close()
print("read:", len(reader.recv(2000)))
"""


def main():
    with machine() as one:
        (one.top / "in/program.py").write_text(PROGRAM)
        code, out, err = one.tl(
            "run", "-n", 1, *["--env", "TOWLINE_REAL_TCP=1"] * CONTROL, "--", "python", "program.py"
        )
        print(code, out, err, sep="\n")
        return out == "unsent: 0\nread: 1000"


run(main)
