"""The lab's own way into the deployment that it runs: as its administrator, like any client."""

from towline.host.home import Home
from towline.net.network import Network
from towline.protocol.identity import Identity


def admin_network(home: Home) -> Network:
    credential = min(home.credentials.glob("admin-*.pem"))
    return Network(home, Identity("admin", credential.stem.removeprefix("admin-")))
