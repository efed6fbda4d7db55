"""What the scheduler has learned, as one small record that outlives a leader.

It holds what takes hours to learn again, and CPU features, which decide how a job rounds. Node memory is only a
floor for the next term's first report: as a ceiling, a stale value would keep jobs off a site for good.
"""

import heapq
import math
from typing import Annotated

import msgspec

from towline.protocol.base import Versioned
from towline.protocol.versions import decode_versioned
from towline.scheduler.estimates import SAMPLES_KEPT
from towline.scheduler.jobs import CutCosts
from towline.scheduler.processors import Processors
from towline.scheduler.sites import DAY_S, Site
from towline.scheduler.state import State
from towline.scheduler.transfers import rates

EXPERIENCE_VERSION = 1
MAX_EXPERIENCE_BYTES = 1 << 20
USERS_KEPT = 1000  # the heaviest
PACES_KEPT = 1000  # of the jobs whose pace has cost or spared them most
IMAGES_KEPT = 50  # the slowest to write

Amount = Annotated[float, msgspec.Meta(ge=0, le=1e18)]
Positive = Annotated[float, msgspec.Meta(ge=1e-9, le=1e18)]
WaitsMs = Annotated[list[Annotated[int, msgspec.Meta(ge=0, le=10**15)]], msgspec.Meta(max_length=SAMPLES_KEPT)]


class ExperienceError(Exception):
    """The record cannot be used, and nothing was taken from it."""


class _Site(msgspec.Struct, kw_only=True):
    started_ms: WaitsMs
    given_up_ms: WaitsMs
    losses: tuple[Positive, Positive]  # events, and seconds of exposure
    surprises: tuple[Positive, Positive]
    node_bytes_s: Positive | None
    overshot_age_s: Amount | None
    cpu_flags: list[str] = []
    vendors: list[str] = []
    storage_bytes_s: Positive | None = None
    outflow_bytes_s: Positive | None = None
    links_bytes_s: dict[str, Positive] = {}
    node_memory_bytes: Amount = 0


class _Image(msgspec.Struct, array_like=True):
    user: str
    ranks: int
    size_bytes: Amount
    resident_bytes: Amount
    pause_s: Amount
    store_s: Amount


class _Experience(Versioned):
    sites: dict[str, _Site]
    recent_slots: dict[str, Amount]  # by user
    images: list[_Image] = []  # a running job tells its size again only after minutes
    lost_s: dict[str, Annotated[int, msgspec.Meta(ge=-(10**15), le=10**15)]] = {}  # by job, as in `Pace`


def summarize(state: State) -> bytes:
    heaviest = heapq.nlargest(USERS_KEPT, state.recent_slots.items(), key=lambda item: item[1])
    sites = {name: _summarize_site(site, state.now_s) for name, site in state.sites.items()}
    images = (
        _Image(name, ranks, each.size_bytes, each.resident_bytes, each.pause_s or 0.0, each.store_s or 0.0)
        for name, user in state.users.items()
        for ranks, each in user.images.items()
    )
    largest = heapq.nlargest(IMAGES_KEPT, images, key=lambda image: image.store_s)
    paced = ((job.id, whole_s) for job in state.jobs.values() if (whole_s := round(job.pace.lost_s)))
    lost_s = dict(heapq.nlargest(PACES_KEPT, paced, key=lambda item: abs(item[1])))
    return msgspec.msgpack.encode(_Experience(EXPERIENCE_VERSION, sites, dict(heaviest), largest, lost_s))


def _summarize_site(site: Site, now_s: float) -> _Site:
    started_s, given_up_s = site.waits.samples_s
    return _Site(
        started_ms=[round(1000 * wait_s) for wait_s in started_s],
        given_up_ms=[round(1000 * wait_s) for wait_s in given_up_s],
        losses=site.losses.evidence,
        surprises=site.surprises.evidence,
        node_bytes_s=site.node_bytes_s if site.node_rate_is_measured else None,
        overshot_age_s=now_s - site.overshot_at_s if now_s - site.overshot_at_s < DAY_S else None,
        storage_bytes_s=site.storage.bandwidth.bytes_s or None,
        outflow_bytes_s=site.outflow.bytes_s or None,
        links_bytes_s={to.name: link.bandwidth.bytes_s for to, link in site.links.items() if link.bandwidth.bytes_s},
        cpu_flags=[] if site.config.cpu_flags else sorted(site.processors.flags),
        vendors=sorted(site.processors.vendors),
        node_memory_bytes=site.seen_memory_bytes or site.had_memory_bytes,
    )


def recall(state: State, data: bytes) -> None:
    """Sites that have since left the deployment are skipped, and new ones keep their first guesses."""
    experience = _decode(data)
    state.recent_slots.update(experience.recent_slots)
    state.recalled_lost_s.update(experience.lost_s)
    for image in experience.images:
        costs = CutCosts(image.size_bytes, 0.0, image.pause_s or None, image.store_s, None, image.resident_bytes)
        state.recalled_images.setdefault(image.user, {})[image.ranks] = costs
    for name, learned in experience.sites.items():
        if site := state.sites.get(name):
            site.waits.resume((ms / 1000 for ms in learned.started_ms), (ms / 1000 for ms in learned.given_up_ms))
            site.losses.evidence, site.surprises.evidence = learned.losses, learned.surprises
            flags = site.processors.flags or frozenset(learned.cpu_flags)
            site.processors = Processors(flags, site.processors.vendors.union(learned.vendors))
            site.had_memory_bytes = int(learned.node_memory_bytes)
            if learned.node_bytes_s:
                site.note_node_rate(learned.node_bytes_s)
            site.overshot_at_s = -math.inf if learned.overshot_age_s is None else state.now_s - learned.overshot_age_s
            known = [(site.storage.bandwidth, learned.storage_bytes_s), (site.outflow, learned.outflow_bytes_s)]
            known += [(link.bandwidth, learned.links_bytes_s.get(to.name)) for to, link in site.links.items()]
            for bandwidth, bytes_s in known:
                if bytes_s:
                    bandwidth.resume(bytes_s)
    rates.believe_storage(state)
    rates.believe_links(state)


def _decode(data: bytes) -> _Experience:
    if len(data) > MAX_EXPERIENCE_BYTES:
        raise ExperienceError(f"the scheduler's record is larger than {MAX_EXPERIENCE_BYTES} bytes")
    return decode_versioned("the scheduler's record", data, _Experience, EXPERIENCE_VERSION, error=ExperienceError)
