"""How a new cloud worker gets the site's proxy credential, and the name of its pilot.

It cannot be in the boot script, which every reader of the cloud account can see. So the agent connects to the
address that the cloud gives for the worker. The worker takes the part of the TLS client, since only the agent has a
certificate yet, and shows a token from its boot script, in case that address has passed to another machine.
"""

import contextlib
import hmac
import socket
import ssl
from pathlib import Path

from towline.host.clock import now_s
from towline.host.disk import replace_file
from towline.net.credentials import TLS_NAME

PILOT_TO_COME = "{pilot}"  # stands for the name in the proxy's command
_TOKEN_BYTES = _PILOT_BYTES = 64
_MAX_CREDENTIAL_BYTES = 8192
_STEP_S = 5.0


def token_for(credential: Path, name: str) -> str:
    """Any agent of the site can compute this token, and the token reveals nothing of the credential."""
    return hmac.new(credential.read_bytes(), name.encode(), "sha256").hexdigest()


def give(sock: socket.socket, credential: Path, token: str, pilot: str) -> None:
    """Blocks. Raises OSError unless the worker has taken the credential."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(credential)
    sock.settimeout(_STEP_S)
    with context.wrap_socket(sock, server_side=True) as tls, tls.makefile("rb") as reader:
        if not hmac.compare_digest(reader.read(_TOKEN_BYTES), token.encode()):
            raise ConnectionError("the machine at the worker's address is not the worker")
        tls.sendall(credential.read_bytes().ljust(_MAX_CREDENTIAL_BYTES, b"\n") + pilot.encode().ljust(_PILOT_BYTES))
        if not reader.read(1):
            raise ConnectionError("the worker did not take the credential")


def take(server: socket.socket, authority: Path, credential: Path, token: str, wait_s: float) -> str:
    """Writes the credential, and returns the pilot's name."""
    context, give_up_s = ssl.create_default_context(cafile=authority), now_s() + wait_s
    while (left_s := give_up_s - now_s()) > 0:
        server.settimeout(left_s)
        with contextlib.suppress(OSError), server.accept()[0] as sock:
            sock.settimeout(_STEP_S)
            with context.wrap_socket(sock, server_hostname=TLS_NAME) as tls, tls.makefile("rb") as reader:
                tls.sendall(token.encode())
                data, pilot = reader.read(_MAX_CREDENTIAL_BYTES), reader.read(_PILOT_BYTES)
                if len(pilot) == _PILOT_BYTES:
                    replace_file(credential, data.rstrip() + b"\n")
                    tls.sendall(b".")
                    return pilot.decode().rstrip()
    raise TimeoutError(f"no agent has brought this worker its credential in {wait_s:g} s")
