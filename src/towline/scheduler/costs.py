"""How long things take, from what was configured and what has been measured."""

import itertools
import math

from towline.protocol.deployment import Timing
from towline.protocol.orders import Profile
from towline.scheduler import legs
from towline.scheduler.jobs import Gang, Job
from towline.scheduler.sites import TCP_EXCHANGE_S, Link, Site

GUESSED_PAUSE_S = 0.2
GUESSED_LAUNCH_S = 1.0
GUESSED_EXCHANGES_PER_S = 10.0
GUESSED_CROSSING_SHARE = 0.3
MOST_CROSSINGS = 16  # the most times that one exchange is taken to cross between sites
SLOWEST_LINK_BYTES_S = 1e7
STORING_SLOWS_BY = 0.1  # hashing and sending an image takes cores from the ranks
LATENCY_S = 0.25  # the fixed time of a store or a copy, however small
PASSES_PER_MOVE = 3  # of the storage: the write, the copy and the restore
SPARE_LIFE = 0.01  # this share of a pilot's life is set aside for a change of leader
LEAST_SPARE_S = 5.0  # or so long, under a notice and unless pilots live for only a few minutes
SLOW_STORE = 2  # a cut is given so many times what it is expected to take
# Of a pilot. The first guess is far higher, and for a whole ensemble it would fill the storage with cuts.
USUAL_CRASHES_PER_S = 1 / (30 * 86400)
LONGEST_INTERVAL_S = 3600.0
STORES_PER_INTERVAL = 2  # the interval between cuts is at least this many times as long as storing one takes
SLACK_SHARE = 0.1  # the share of its time that a job with time in hand may lose to save slots or money
BUDGETED_SLACK_SHARE = 0.01  # the same for a job with no time in hand, where paid slots will run out
HURRIED_SLACK_SHARE = 0.001  # the same where paid slots have no budget
LATE_AFTER_MOVES = 5
LEAST_STAY = 0.85  # of a pilot's life, that a dear move must buy where fresh pilots are at hand
AMPLE_SUCCESSORS = 0.25  # they are, if requests for this share of the site's nodes have waited their turn
LONGEST_REFILL_S = 600.0  # the longest wait for a lost pilot's replacement, since a slower site has spares queued
UNWRITABLE_WORTH = 0.5
WORST_LUCK = 4.0  # the unluckiest member of a large ensemble loses this many half-intervals more than the average
SLACK_AT_RISK = 0.05  # the share of its slack that a job may lose at once, since several losses may be to come


def write_bytes_s(job: Job, site: Site, ranks: int) -> float:
    """The rate at which so many of a job's ranks can write to, or read from, their site's storage."""
    nodes = max(ranks / (job.per_node.get(site) or 1), 1.0)
    return min(site.storage.bytes_s, nodes * site.node_bytes_s)


def ideal_store_s(job: Job, sites: dict[Site, int]) -> float:
    rank_bytes = job.state_bytes / job.spec.ranks
    return LATENCY_S + max(rank_bytes * ranks / write_bytes_s(job, site, ranks) for site, ranks in sites.items())


def store_s(job: Job, sites: dict[Site, int]) -> float:
    """From asking for a cut until it is stored."""
    known = job.image_costs if job.cut_costs is job.measured.image else job.cut_costs
    return (known.pause_s or GUESSED_PAUSE_S) + max(known.store_s or 0.0, ideal_store_s(job, sites))


def outflow_bytes_s(site: Site) -> float:
    """The rate at which copies can leave the site."""
    links_bytes_s = sum(1 / link.copy_s(1.0) for target, link in site.links.items() if target.storage.writable)
    return min(site.uplink_bytes_s, links_bytes_s or math.inf, site.storage.bytes_s)


def pilots_per_gang(job: Job, site: Site) -> int:
    return math.ceil(job.spec.ranks / (job.per_node.get(site) or 1) / site.config.max_nodes_per_pilot)


def copy_s(job: Job, site: Site) -> float:
    """A copy over the site's best link."""
    times_s = [link.copy_s(job.state_bytes) for target, link in site.links.items() if target.storage.writable]
    return LATENCY_S + min(times_s) if times_s else 0.0


def move_s(job: Job, sites: dict[Site, int]) -> float:
    """How long the job stands still in a planned move."""
    launch_s = max(job.cut_costs.launch_s or 0.0, GUESSED_LAUNCH_S + ideal_store_s(job, sites))
    if len(sites) == 1:
        return store_s(job, sites) + copy_s(job, next(iter(sites))) + launch_s
    return store_s(job, sites) + _gather_and_scatter_s(job, sites) + launch_s


def _image_pass_s(job: Job, site: Site) -> float:
    """How much longer an image takes to write or read than the cut that the job is planned with."""
    return max(job.image_bytes - job.state_bytes, 0.0) / write_bytes_s(job, site, job.spec.ranks)


def image_delay_s(job: Job, site: Site) -> float:
    """How much longer a move takes inside a leg than at a boundary."""
    more_bytes = max(job.image_bytes - job.measured.boundary.written_bytes, 0.0)
    return more_bytes * (2 / write_bytes_s(job, site, job.spec.ranks) + 1 / outflow_bytes_s(site))


def image_overhead(job: Job, site: Site) -> float:
    """The share of its time that the job would stand still for images at a site."""
    stops_per_s = pilots_per_gang(job, site) * site.losses.per_s + (legs.length_s(job) > site.life_s) / site.life_s
    return stops_per_s * image_delay_s(job, site)


def leg_life_s(job: Job, site: Site, timing: Timing, leg_s: float) -> float:
    """The time that a pilot must have left for so much of a leg, and for an image in case that takes longer."""
    return leg_s + margin_s(job, {site: job.spec.ranks}, timing) + 2 * _image_pass_s(job, site)


def _gather_and_scatter_s(job: Job, sites: dict[Site, int]) -> float:
    """A spanning job's parts are gathered at its two largest sites, and the others read theirs back from there."""
    holders = sorted(sites, key=sites.__getitem__)[-2:]
    gather_s = scatter_s = 0.0
    for site, ranks in sites.items():
        part_bytes = job.state_bytes * ranks / job.spec.ranks
        rates = [site.links[holder].bytes_s for holder in holders if holder is not site]
        gather_s = max(gather_s, part_bytes / min(rates))
        scatter_s = max(scatter_s, 0.0 if site in holders else part_bytes / max(rates))
    return LATENCY_S + gather_s + scatter_s


def span_cost(job: Job, sites: dict[Site, int]) -> float:
    """Wall time per second of progress: slower steps, and a move each time that any of its many pilots is lost."""
    losses_per_s = 0.0
    for site, ranks in sites.items():
        pilot_nodes = site.running_nodes / len(site.running) if site.running else site.config.max_nodes_per_pilot
        losses_per_s += math.ceil(ranks / (job.per_node.get(site) or 1) / pilot_nodes) * site.losses.per_s
    return slowdown(job, sites) * math.exp(min(losses_per_s * move_s(job, sites), 5.0))


def usual_move_s(job: Job) -> float:
    if job.measured.move_s is None:
        likely = dict.fromkeys([*job.cuts.checkpoint_sites, *job.per_node][:1], job.spec.ranks)
        sites = (job.gang and job.gang.sites) or likely
        job.measured.move_s = move_s(job, sites) if sites else GUESSED_LAUNCH_S
    return job.measured.move_s


def is_dear(job: Job, timing: Timing) -> bool:
    """Whether a move takes so long that a pilot had better stand idle than cause one."""
    return usual_move_s(job) > timing.idle_pilot_s


def late_after_s(job: Job, timing: Timing) -> float:
    """A cut that takes longer is held up by something that the scheduler cannot see."""
    return LATE_AFTER_MOVES * usual_move_s(job) + timing.patience_s


def usual_margin_s(job: Job, gang: Gang, timing: Timing) -> float:
    """As `margin_s`, for its present gang. That goes by what its first cut took on these nodes, if that is longer."""
    if job.measured.margin_s is None:
        margin = margin_s(job, gang.sites, timing)
        if job.is_warned:
            margin = max(SLOW_STORE * store_s(job, gang.sites), LEAST_SPARE_S) + LEAST_SPARE_S
        job.measured.margin_s = max(margin, SLOW_STORE * job.stay.first_cut_took_s)
    return job.measured.margin_s


def margin_s(job: Job, sites: dict[Site, int], timing: Timing) -> float:
    """How long before a deadline the last cut must begin. It allows for a slow store and a change of leader."""
    life_s = min(site.life_s for site in sites)
    spare_s = max(SPARE_LIFE * life_s, min(LEAST_SPARE_S, 2 * SPARE_LIFE * life_s))
    return min(SLOW_STORE * store_s(job, sites) + min(timing.departure_margin_s, spare_s), 0.4 * life_s)


def least_life_s(job: Job, site: Site, timing: Timing, wants_fresh: bool = True) -> float:
    """The least time that a pilot must have left to be worth starting the job on. A fresh pilot always has enough."""
    sites = {site: job.spec.ranks}
    if not job.cuts.are_possible:
        return min(1.1 * (job.spec.time_s or math.inf), 0.9 * site.life_s, 86400.0)
    least_s = min(margin_s(job, sites, timing) + 3 * move_s(job, sites), 0.55 * site.life_s)
    if job.legs.lengths_s and fits_a_leg(job, site, timing):
        return max(least_s, leg_life_s(job, site, timing, legs.length_s(job)))
    if wants_fresh and site.ripe_nodes > AMPLE_SUCCESSORS * site.node_limit and is_dear(job, timing):
        return max(least_s, min(LEAST_STAY * site.life_s, least_s + job.most_left_s(job.progress.at_s)))
    return least_s


def fits_a_leg(job: Job, site: Site, timing: Timing) -> bool:
    return leg_life_s(job, site, timing, legs.length_s(job)) < 0.9 * site.life_s


def link_loads(job: Job, sites: dict[Site, int]) -> dict[Link, float]:
    """The bytes a second that a spanning job would send over each link if nothing slowed it."""
    traits = job.traits
    if len(sites) < 2 or traits is None:
        return {}
    crossing_bytes_s = GUESSED_CROSSING_SHARE * traits.sent_bytes_s
    if traits.cross_site_bytes_s:
        crossing_bytes_s = traits.cross_site_bytes_s
    weights = {one.links[other]: sites[one] * sites[other] for one, other in itertools.permutations(sites, 2)}
    total = sum(weights.values())
    return {link: crossing_bytes_s * weight / total for link, weight in weights.items()}


def slowdown(job: Job, sites: dict[Site, int]) -> float:
    """Step time across these sites over step time at one: as measured there, or else by latency or spare bandwidth."""
    if len(sites) < 2:
        return 1.0
    measured = job.measured.slowdowns and job.measured.slowdowns.get(frozenset(sites))
    if measured and (frozenset(sites) in job.measured.split_well) == (_crossing_share(job, sites) < 1):
        return measured
    return _estimated_slowdown(job, sites)


def _estimated_slowdown(job: Job, sites: dict[Site, int]) -> float:
    own = job.gang.link_loads if job.gang else {}
    by_bandwidth = [
        load / max(link.bytes_s - link.messages_bytes_s + own.get(link, 0.0), link.bytes_s / 4)
        for link, load in link_loads(job, sites).items()
        if not link.is_guessed  # a spanning job's copies are not timed, so nothing might ever correct the guess
    ]
    computing_share = job.measured.computing_share or 1.0
    by_latency = 1 + computing_share * _latency_share(job, sites)
    return max([by_latency, *(computing_share * each for each in by_bandwidth)])


def _crossing_share(job: Job, sites: dict[Site, int]) -> float:
    """Of the job's exchanges, those that wait for another site."""
    components = job.measured.components
    return components.coupling_share if components and components.share_out(sites) else 1.0


def _latency_share(job: Job, sites: dict[Site, int]) -> float:
    """The seconds of waiting for other sites in each second of computing."""
    exchanges_per_s = traits.exchanges_per_s if (traits := job.traits) else GUESSED_EXCHANGES_PER_S
    exchanges_per_s *= _crossing_share(job, sites)
    return exchanges_per_s * max(one.links[other].rtt_s for one, other in itertools.combinations(sites, 2)) / 2


def note_slowdown(job: Job, sites: dict[Site, int], profile: Profile) -> None:
    """Notes the slowdown of a spanning job, less what its ranks would wait for each other even at one site.

    Where that has not been measured, no more of their waiting is put down to the links than these could have caused.
    """
    if profile.computing_share:
        most = 1 + MOST_CROSSINGS * _latency_share(job, sites) + profile.cross_site_bytes_s / SLOWEST_LINK_BYTES_S
        at_one_site = job.measured.computing_share
        measured = at_one_site / profile.computing_share if at_one_site else min(1 / profile.computing_share, most)
        job.measured.slowdowns[frozenset(sites)] = max(measured, 1.0)
        job.measured.split_well.discard(frozenset(sites))
        if _crossing_share(job, sites) < 1 and job.stay.knew_components:
            job.measured.split_well.add(frozenset(sites))


def best_interval_s(job: Job, gang: Gang) -> float:
    """Young's interval between cuts, for the measured pause and the measured rate of losses that no notice covers."""
    return _interval_s(job, gang.sites, sum(pilot.site.surprises.per_s for pilot in gang.pilots))


def _interval_s(job: Job, sites: dict[Site, int], surprises_per_s: float) -> float:
    one_store_s = store_s(job, sites)
    cost_s = (job.cut_costs.pause_s or job.image_costs.pause_s or GUESSED_PAUSE_S) + STORING_SLOWS_BY * one_store_s
    youngs_s = math.sqrt(2 * cost_s / surprises_per_s)
    return max(min(youngs_s, LONGEST_INTERVAL_S), STORES_PER_INTERVAL * one_store_s)


def careful_interval_s(job: Job, gang: Gang, now_s: float) -> float:
    """The interval between cuts, shortened for a member whose loss of work would delay its whole ensemble.

    An ensemble ends with its unluckiest member, and lost time is never made up. So a member is cut as if the next loss
    among all its siblings were its own, unless it has the slack to bear one.
    """
    left_s, usual_s = job.left_s(now_s), best_interval_s(job, gang)
    if left_s == math.inf:
        return usual_s
    surprises_s = sum(pilot.site.surprises.per_s for pilot in gang.pilots)
    is_proven = any(site.surprises.has_happened or site.config.preemptions_per_pilot_hour for site in gang.sites)
    each_s = surprises_s if is_proven else min(surprises_s, USUAL_CRASHES_PER_S * len(gang.pilots))
    worst_s = min(max(len(job.user.jobs) * each_s, surprises_s), surprises_s + WORST_LUCK / max(left_s, 1.0))
    return min(usual_s, max(_interval_s(job, gang.sites, worst_s), SLACK_AT_RISK * job.slack_s(now_s)))


def risk(job: Job, gang: Gang) -> float:
    """The share of its time that the job can expect to lose to preemptions and crashes on this gang."""
    losses_per_s = sum(pilot.site.losses.per_s for pilot in gang.pilots)
    return _risk(job, gang.sites, losses_per_s, sum(pilot.site.surprises.per_s for pilot in gang.pilots))


def _risk(job: Job, sites: dict[Site, int], losses_per_s: float, surprises_per_s: float) -> float:
    """The share of time lost.

    Each lost pilot costs a wait for slots and a move; one without warning also redoes work.
    """
    refill_s = min([LONGEST_REFILL_S, *(site.waits.typical_s for site in job.per_node)])
    redone_s = _interval_s(job, sites, surprises_per_s) / 2
    if job.cut_costs is job.measured.boundary and (leg_s := legs.length_s(job)) < math.inf:  # losses come inside legs
        redone_s = max(redone_s, leg_s / 2)
        refill_s += min(image_delay_s(job, next(iter(sites))), leg_s / 2)
    return losses_per_s * (move_s(job, sites) + refill_s) + surprises_per_s * redone_s


def _exchanges_cost(job: Job, site: Site, nodes: float, pilots: int) -> float:
    exchange_s = site.exchange_s if pilots < 2 or site.network_spans_pilots else max(site.exchange_s, TCP_EXCHANGE_S)
    if nodes <= 1 or (traits := job.traits) is None:
        return 0.0
    return traits.exchanges_per_s * (exchange_s - min(each.exchange_s for each in (site, *job.per_node)))


def step_cost(job: Job, gang: Gang) -> float:
    """By what share the job's steps are longer on this gang's network than on the best that it could have."""
    return _exchanges_cost(job, gang.main_site, len(gang.parts), len(gang.pilots))


def site_overhead(job: Job, site: Site) -> float:
    """The share of its time that the job would lose at a site, on pilots that are yet to be requested."""
    pilots = pilots_per_gang(job, site)
    sites = {site: job.spec.ranks}
    moving = move_s(job, sites) / site.life_s
    steps = _exchanges_cost(job, site, job.spec.ranks / (job.per_node.get(site) or 1), pilots)
    return moving + steps + _risk(job, sites, pilots * site.losses.per_s, pilots * site.surprises.per_s)


def slack_share(job: Job, now_s: float) -> float:
    """The share of its time that the job may lose to keep off paid slots, or to let a pilot be released."""
    if job.has_time_in_hand(now_s):
        return SLACK_SHARE
    return BUDGETED_SLACK_SHARE if any(site.config.budget_slot_hours for site in job.per_node) else HURRIED_SLACK_SHARE


def fetch_s(job: Job, sites: dict[Site, int]) -> float:
    """The extra time that a restore takes at sites which do not hold the checkpoint."""
    if job.gang or (job.cuts.copying and job.cuts.copying[-1].is_queued):
        return 0.0  # the copy will be sent to wherever it goes
    holders = job.cuts.copying[-1].copy_to[:2] if job.cuts.copying else job.cuts.checkpoint_sites
    if not holders:
        return 0.0
    rank_bytes = job.state_bytes / job.spec.ranks
    return sum(
        min(holder.links[site].copy_s(rank_bytes * ranks) for holder in holders)
        for site, ranks in sites.items()
        if site not in holders
    )


def gain(job: Job, gang: Gang, better: Gang, now_s: float) -> float:
    """How much more `better` is worth than `gang`, as a share.

    Two spans are compared by their estimates. A measurement includes every outage and busy neighbour that the job has
    met, so beside one, any span that has not been tried would look better.
    """
    ratio = worth(job, better, now_s) / worth(job, gang, now_s)
    if len(gang.sites) > 1 and len(better.sites) > 1:
        ratio *= slowdown(job, better.sites) / _estimated_slowdown(job, better.sites)
        ratio /= slowdown(job, gang.sites) / _estimated_slowdown(job, gang.sites)
    return ratio - 1


def worth(job: Job, gang: Gang, now_s: float) -> float:
    """Useful run time per second on this gang, discounted for paid slots and for storage that takes no cuts."""
    one_move_s = move_s(job, gang.sites)
    life_s, left_s = gang.deadline_s - now_s, job.stay_left_s(now_s)
    stay_s = max(min(life_s, left_s, 86400.0), one_move_s)
    overhead = (fetch_s(job, gang.sites) + (one_move_s if life_s < left_s else 0.0)) / stay_s
    overhead += risk(job, gang) + step_cost(job, gang)
    paid = sum(ranks for site, ranks in gang.sites.items() if site.on_demand) / job.spec.ranks
    value = (1 - paid * slack_share(job, now_s)) / (slowdown(job, gang.sites) * (1 + overhead))
    return value if all(site.storage.writable for site in gang.sites) else value * UNWRITABLE_WORTH
