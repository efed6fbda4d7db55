"""The one connection between a proxy and the acting agent of its site.

The proxy dials the site's agents in turn and calls Join; one that stands by refuses. From then on the proxy calls
RenewNodeLease, and sends NodeReports, Warned and Checked. The agent sends Redeploy, NodeOrders and Release. When the
connection breaks or a renewal goes unanswered, the proxy joins again with its whole state, so nothing needs an
acknowledgement.

A proxy knows nothing of queues. It takes SIGTERM to mean that it will be killed after the site's `kill_after_term_s`,
and SIGUSR1 as a notice of the site's `notice_s`. It tells the agent, and works on until it is released or killed.
The wall deadline is the agent's to know, from the queue or from `up_s`.
"""

from towline.protocol.base import Incarnation, Message, PilotId, Record
from towline.protocol.orders import Order, Report
from towline.protocol.site import Ailment, NodeInfo

RELEASED = "released"  # the code of a refusal of Join that ends the proxy; after any other it keeps trying


class Join(Message):
    """-> None. Holds the proxy's whole state: an incarnation that is not listed has no ranks on this node."""

    pilot: PilotId
    node: int
    instance: str  # random; another one for the same node means that the queue has started the pilot afresh
    info: NodeInfo
    up_s: float  # since the proxy's process started
    incarnations: list[Incarnation] = []
    reports: list[Report] = []  # the newest of each kind, for those incarnations
    killed_in_s: float | None = None  # set once warned


class RenewNodeLease(Message):
    """-> NodeLease. Also the heartbeat: sent several times in each lease, and at once after a Launch."""

    incarnations: list[Incarnation]


class NodeLease(Record):
    """Counts from when the request was sent, and ends before the agent's own lease does."""

    lease_s: float
    incarnations: list[Incarnation]  # those asked for that may run; the proxy soon asks again for the others
    paid_for_s: float | None = None  # the proxy ends itself after this long. None: as it was last told
    ends_in_s: float | None = None  # until the pilot's wall limit, if that is known


class NodeReports(Message):
    reports: list[Report]


class Warned(Message):
    """The queue has signalled the proxy. Sent again if a later signal brings the kill nearer."""

    killed_in_s: float


class Checked(Message):
    """The node's `ailment` has changed since the Join."""

    ailment: Ailment | None


class NodeOrders(Message):
    """Launch and Stop go to every node of the incarnation; the others to its lead, `nodes[0]`."""

    orders: list[Order]


class Redeploy(Message):
    """Sent at each Join. A pilot lives for hours, in which sites and store servers may be added or moved."""

    deployment: bytes  # as JSON
    homes: list[str] = []  # as in `SiteLease`. It is sent again when these change


class OtherAgents(Message):
    """From an agent that stands by, before it refuses a Join. Its file may be older than the proxy's, or newer."""

    addresses: list[str]  # of all the site's agents


class Release(Message):
    """The proxy kills its ranks, removes its directories and exits."""
