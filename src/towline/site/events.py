"""What happens to an agent (events, named by nouns) and what it does about it (instructions, named by verbs).

A `link` is any number that names one connection from a proxy. Instants are on the agent's own clock.
"""

from dataclasses import dataclass

from towline.protocol.base import Endpoint, PilotId, Refusal
from towline.protocol.pilot import Checked, Join, NodeLease, NodeOrders, NodeReports, Release, RenewNodeLease, Warned
from towline.protocol.providers import Listed, PilotRequest
from towline.protocol.site import SiteHello, SiteLease, SiteNews, SiteOrders
from towline.site.saved_state import SavedState

NodeKey = tuple[PilotId, int]
ProxyMessage = Join | RenewNodeLease | NodeReports | Warned | Checked


@dataclass
class Tick:
    """The clock has reached `AgentState.wake_at_s`. An early one does no harm."""


@dataclass
class Connection:
    """To a coordinator; dial only once `AgentState.ready`."""


@dataclass
class Disconnection:
    """The connection broke, or a call on it was refused or timed out. Nothing more from it may be delivered."""


@dataclass
class Greeting:
    """The reply to Greet."""

    term: int
    longest_lease_s: float = 0.0
    has_rival: bool = False


@dataclass
class Renewal:
    """The reply to Renew."""

    lease: SiteLease


@dataclass
class FromProxy:
    """Join and RenewNodeLease get exactly one Answer, among the instructions for this event."""

    link: int
    message: ProxyMessage


@dataclass
class ProxyHangUp:
    link: int


@dataclass
class LifelineEnd:
    """`died`: it was tied, and the proxy's process has ended. Otherwise it broke, or could not be tied."""

    node: NodeKey
    died: bool


@dataclass
class SubmitResult:
    """With `refused`, nothing was queued. After any other error the pilot may or may not be in the queue."""

    pilot: PilotId
    error: str | None = None
    refused: bool = False
    most_nodes: int | None = None  # these two are as in `Listed`
    least_nodes: int | None = None


@dataclass
class PollResult:
    pilots: list[Listed]
    error: str | None = None
    # The provider has looked at the processes themselves, so a pilot that it leaves out is gone.
    is_certain: bool = False
    least_gap_s: float = 0.0  # between polls, if the queue limits its users' calls


@dataclass
class SaveResult:
    error: str | None = None


Event = (
    Tick
    | Connection
    | Disconnection
    | Greeting
    | Renewal
    | SiteOrders
    | FromProxy
    | ProxyHangUp
    | LifelineEnd
    | SubmitResult
    | PollResult
    | SaveResult
)


@dataclass
class Greet:
    """Call the coordinator. -> Greeting or Disconnection"""

    hello: SiteHello


@dataclass
class Renew:
    """Call RenewLease. -> Renewal or Disconnection"""


@dataclass
class Tell:
    news: SiteNews


@dataclass
class HangUp:
    """On the coordinator. -> Disconnection"""

    reason: str


@dataclass
class Answer:
    link: int
    reply: NodeLease | Refusal | None


@dataclass
class Send:
    link: int
    message: NodeOrders | Release


@dataclass
class TieLifeline:
    """To that instance of a proxy, as `net/lifeline.py` does. -> LifelineEnd, whenever it ends"""

    node: NodeKey
    endpoint: Endpoint
    instance: str


@dataclass
class Submit:
    """-> SubmitResult"""

    request: PilotRequest


@dataclass
class Poll:
    """-> PollResult"""


@dataclass
class Cancel:
    """No result: it is repeated for as long as the queue lists the pilot."""

    pilot: PilotId


@dataclass
class Save:
    """Write and sync; the next agent on this disk starts from it. -> SaveResult"""

    memory: SavedState


Instruction = Greet | Renew | Tell | HangUp | Answer | Send | TieLifeline | Submit | Poll | Cancel | Save
