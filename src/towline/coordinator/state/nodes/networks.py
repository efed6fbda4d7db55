"""Which network a node's ranks are told to use. Its proxy has chosen one, but a provider that has failed is avoided."""

from collections import Counter
from collections.abc import Sequence

from towline.coordinator.state.records import Pilot, ProviderFailure, Site
from towline.protocol.networks import AUTO, TCP
from towline.protocol.orders import Assignment
from towline.protocol.site import NodeInfo

AVOIDED_FOR_S = 24 * 3600.0  # by the pilots that are requested so soon after the failure, and by all earlier ones


def _failure_of(site: Site | None, provider: str, requested_at: float) -> ProviderFailure | None:
    failure = site.failed_providers.get(provider) if site else None
    return failure if failure and requested_at < failure.failed_at + AVOIDED_FOR_S else None


def network_for(site: Site | None, pilot: Pilot, node: NodeInfo) -> str:
    return TCP if _failure_of(site, node.network, pilot.requested_at) else node.network


def note_choice(site: Site, pilot: Pilot) -> None:
    """For a pilot that has just started. A few of its nodes may have failed a check that the others have passed."""
    choices = Counter((node.network, node.why_network) for node in pilot.news.nodes).most_common()
    if not choices:
        return
    (site.network, site.why_network), site.network_pilot_at = choices[0][0], pilot.requested_at
    if others := [(why, count) for (network, why), count in choices if network != site.network]:
        site.why_network += f"; but not on {sum(count for _, count in others)} of its nodes: {others[0][0]}"


def describe(site: Site, setting: str) -> str:
    """By the site's newest pilot."""
    if failure := _failure_of(site, site.network, site.network_pilot_at):
        return f"{TCP}: {site.network} is avoided by all pilots up to a day after it failed: {failure.text}"
    if site.why_network:
        return f"{site.network}: {site.why_network}"
    return "" if setting == AUTO else f"{setting}: the site's `network` setting. No pilot has started yet"


def expected_network(nodes: Sequence[Assignment]) -> str:
    """What an incarnation is said to use until its lead has measured that."""
    sharing = Counter((node.endpoint.site, node.network) for node in nodes).most_common(1)
    return next((network for (_, network), count in sharing if count > 1), TCP)
