"""The lab's own way into the deployment that it runs: as its administrator, like any client."""

from towline.host.home import Home
from towline.net.network import Network


def admin_network(home: Home) -> Network:
    return Network(home, home.people()[0])
