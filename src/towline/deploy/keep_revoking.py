"""`python -m towline.deploy.keep_revoking HOME`: takes a home's list of revoked credentials to a coordinator.

`towline revoke` leaves it behind if no coordinator was up. It ends once one has the list, since that tells the rest.
"""

import asyncio
import fcntl
import subprocess
import sys
from pathlib import Path

from towline.host.home import Home
from towline.host.services import services
from towline.net import revocation_push
from towline.net.network import Network
from towline.net.revocation import list_file, revocations_of


def start(home: Home) -> None:
    with (home.make_private("logs") / "revoke.log").open("ab") as log:
        command = [sys.executable, "-m", __name__, str(home.path)]
        subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, cwd="/", start_new_session=True)


async def _keep_trying(path: Path) -> None:
    """Reads the home afresh each time: it may get a later revocation or another address, or be deleted."""
    while list_file(home := Home(path)).exists():
        revocations_of(home).learn(list_file(home).read_bytes())
        coordinators = [each for each in services(home.deployment) if each.kind == "coordinator"]
        wait_s = home.deployment.timing.revocation_call_s
        for admin in (each for each in home.people() if each.role == "admin"):  # some may have been revoked
            if len(await revocation_push.tell(Network(home, admin), coordinators, wait_s)) < len(coordinators):
                return
        await asyncio.sleep(wait_s)


if __name__ == "__main__":
    with (Home(Path(sys.argv[1])).make_private("run") / "revoke.lock").open("a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)  # a later one takes over, in case this one has just missed its list
        asyncio.run(_keep_trying(Path(sys.argv[1])))
