"""A process of a job that runs whatever it is sent, one pickled (code, variables) at a time."""

import ctypes  # noqa: F401
import errno  # noqa: F401
import fcntl  # noqa: F401
import os
import pickle
import struct
import subprocess  # noqa: F401
import sys
import time  # noqa: F401
from pathlib import Path  # noqa: F401

fds = {}


def serve():
    while header := sys.stdin.buffer.read(8):
        code, variables = pickle.loads(sys.stdin.buffer.read(*struct.unpack("q", header)))
        globals().update(variables)
        try:
            try:
                program = compile(code, "<sent>", "eval")
            except SyntaxError:
                program = compile(code, "<sent>", "exec")
            result = eval(program, globals())
        except Exception as error:
            result = error
        answer = pickle.dumps(result)
        sys.stdout.buffer.write(struct.pack("q", len(answer)) + answer)
        sys.stdout.buffer.flush()


os.umask(0o022)
serve()
