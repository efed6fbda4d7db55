"""Every interval that is derived from a deployment's `lease_s` and `patience_s`, and the order that they must keep.

They scale with those two so that a lab with short leases also notices, retries and audits sooner. A store's rest
between two scrubs is stored as a number of leases, so `store/server/scrub.py` has its bounds.
"""

from math import inf
from typing import Literal


class _Derived:
    """So many `times` the base, divided by `per`, and then kept within bounds."""

    def __init__(self, base: Literal["lease_s", "patience_s"], times: float, per: float, least_s: float, most_s: float):
        self.base, self._times, self._per, self._least_s, self._most_s = base, times, per, least_s, most_s

    def __get__(self, timing: "Intervals", _: type) -> float:
        base_s: float = getattr(timing, self.base)
        return min(max(base_s * self._times / self._per, self._least_s), self._most_s)


def _leases(times: float = 1, *, per: float = 1, least_s: float = 0.0, most_s: float = inf) -> _Derived:
    return _Derived("lease_s", times, per, least_s, most_s)


def _patiences(times: float = 1, *, per: float = 1, most_s: float = inf) -> _Derived:
    return _Derived("patience_s", times, per, 0.0, most_s)


def doubled(first_s: float, times: int, longest_s: float) -> float:
    """A back-off's wait, after it has been doubled so many times."""
    return min(first_s * 2.0 ** min(times, 20), longest_s)


class Intervals:
    """A base of `Timing`, which has the two fields."""

    __slots__ = ()
    lease_s: float
    patience_s: float

    # Connections, and revoked credentials
    silence_s = _leases(per=2, least_s=3.0)  # a connection that has been silent for so long is broken
    revocation_call_s = _leases(per=4)
    revocation_repeat_s = _leases(per=8)
    unlisted_server_s = _leases(3)  # a store server that runs calls the others several times in each lease

    # The leader
    leader_tick_s = _leases(per=10, most_s=0.5)
    leader_frozen_s = _leases(per=2)  # a longer gap between two ticks shows that it has stood still
    first_plan_s = _leases(per=2)  # it waits so long for all agents, or its plans would take their sites for lost
    mirror_wait_s = _leases(per=8)  # for a lone coordinator's mirrors, before it says that they hold it up
    epoch_block_delay_s = _leases(per=4)  # or one that fails again and again would use the blocks of epochs up
    experience_save_s = _leases(3)
    traffic_sample_s = _leases(3)

    # Jobs
    order_repeat_s = _leases(per=2)  # an order that has shown no effect for so long is sent again
    user_cut_repeat_s = _leases(per=8)
    first_event_cut_retry_s = _leases(per=4)  # it doubles, up to `patience_s`
    missing_pilot_s = _leases(per=4)  # a living proxy finds a new agent within a second or two
    launch_rest_s = _leases(per=40)  # it doubles with each launch that fails, up to `patience_s`
    delivery_room_wait_s = _patiences(per=4)  # then a cut for piled-up output is ordered, though room may be short
    idle_termination_s = _patiences(10)  # for a lead that stores nothing, although nothing is known to be wrong

    # Sick nodes
    disk_check_gap_s = _leases(1.5)  # between a proxy's checks of its disks
    sick_check_gap_s = _leases(per=4)  # between checks that fail
    hung_disk_s = _leases(3, least_s=15.0)
    hung_write_s = _leases(per=2, least_s=10.0)  # for a node's own write to the store's file system
    pace_gap_s = _leases(least_s=10.0)  # between two measurements of a job's pace
    first_node_rest_s = _patiences(8)  # it doubles
    longest_node_rest_s = _patiences(960)

    # The stores, as the leader uses them
    probe_gap_s = _leases(per=4)
    steering_gap_s = _leases(per=4, most_s=1.0)  # between two reports of a site's transfers
    copy_retry_s = _leases(per=8)
    stuck_copy_s = _leases(per=4)  # then a copy whose retry has failed too is taken off the scheduler's books
    cut_room_wait_s = _leases(per=4)  # how long a cut's copy keeps away from a site that is too full for it
    collection_rest_s = _leases(per=2)
    doubt_audit_s = _patiences(per=2)  # until an audit that has left a doubt is repeated
    shortest_audit_gap_s = _leases(30)
    longest_audit_gap_s = _leases(4320)
    refused_cut_turn_s = _leases(10)  # how long a cut that found no room keeps its place in the line
    first_withdrawal_s = _patiences(10)  # how long a full site is spared others' data. It doubles
    longest_withdrawal_s = _patiences(160)
    longest_search_gap_s = _patiences(40)  # for files that no store could find
    recount_survey_s = _patiences()  # a site that needs longer to check a job's dataset again counts as out of reach
    recount_s = _patiences(10)  # for that, and for storing the files that lack a copy. Then the job is made anyway
    absent_storage_s = _patiences(10)  # copies at a site that has been away this long are made again elsewhere

    # The scheduler
    scheduler_tick_s = _patiences(per=3)  # slow changes are looked at this often
    longest_placement_gap_s = _leases(per=4)
    longest_provisioning_gap_s = _leases(per=2)
    cut_retry_s = _leases(per=32)  # it doubles with each cut that fails
    longest_cut_retry_s = _leases(8)
    pilot_retry_s = _leases(per=8)  # it doubles with each request that a site refuses
    longest_pilot_retry_s = _leases(90)
    pilot_probe_gap_s = _patiences(10)
    home_wait_s = _patiences(2)  # the most that a job which needs nothing but slots waits for those of its own site
    departure_margin_s = _patiences(2)  # before a pilot's or a budget's end, beside the time that the cut takes
    bottleneck_memory_s = _patiences(40)
    overdue_s = _patiences(160)  # the least wait after which a job is overdue
    share_half_life_s = _patiences(240)

    # The agent
    agent_renewal_s = _leases(per=8, most_s=1.0)  # renewals are also how a dead leader is noticed
    agent_review_s = _leases(per=20, most_s=0.5)
    agent_frozen_s = _leases(per=4)  # a review that is so late shows that it has stood still
    agent_save_gap_s = _leases(per=20)
    greeting_retry_s = _leases(per=10)
    agent_ready_s = _leases(per=5)  # a new agent waits so long for its pilots' proxies
    standby_answer_s = _leases(per=4, most_s=2.0)
    deadline_precision_s = _leases(per=20)  # a pilot's deadline that is off by less is left as it is
    deadline_slack_s = _leases(per=4)  # a pilot that ends so near its deadline has expired
    first_agent_retry_s = _leases(per=20)  # of a request or a lifeline. It doubles, up to `patience_s`
    quiet_proxy_s = _leases(per=2)
    deaf_proxy_s = _patiences(per=2)  # a proxy that talks, but has not answered an order for so long, is dropped
    budget_margin_s = _leases(per=4)  # for a pilot to end in
    unwatched_pilot_s = _patiences(1.5)  # for a pilot to set itself up, wait for an agent in vain, and end
    lasting_problem_s = _patiences(1.25)  # by then it has tried again, so `doctor` believes in a site's problem

    # The proxy
    proxy_renewal_s = _leases(per=10)
    longest_uplink_retry_s = _leases(per=10, most_s=1.0)
    heartbeat_s = _leases(per=4, most_s=1.0)  # between a lead and its nodes
    unrenewed_lease_s = _leases(0.6)  # a lease with no more left than this has missed several renewals
    last_line_gap_s = _leases(per=2, least_s=1.0)  # between two reports of what a job has last printed
    sighting_gap_s = _leases(per=2)
    early_launch_life_s = _leases(3)  # without its order being repeated
    network_look_s = _patiences(per=30, most_s=1.0)  # between two looks at the ranks' links
    before_linger_s = _patiences(4)  # what `before` leaves behind may prepare the ranks' files, or wait for the ranks
    first_unasked_cut_rest_s = _leases(per=4)  # it doubles, up to `patience_s`
    delivered_list_s = _leases(per=4)  # how long a cut waits to learn which files have been delivered
    cut_allocation_s = _patiences(per=4, most_s=2.0)  # by which a cut may come late, so that its pause is shorter

    @property
    def stuck_submission_s(self) -> float:
        return min(self.patience_s, 2 * self.lease_s)

    @property
    def slow_start_s(self) -> float:
        """Set-up lines and a cold shared file system make a pilot's start slow."""
        return 4 * max(self.patience_s, self.lease_s)

    def stuck_cut_wait_s(self, work_s: float) -> float:
        """How long a stopped job waits for a cut that cannot be copied, and that holds so much uncounted work."""
        return max(work_s, self.lease_s)

    def assert_order(self) -> None:
        """It holds for any `lease_s` and `patience_s`, so a failure is a mistake in the numbers above."""
        lease_s, patience_s = self.lease_s, self.patience_s
        for chain in (
            # A lease is renewed several times before it ends, and a late renewal does not look like a freeze.
            (self.agent_review_s, self.agent_renewal_s, self.budget_margin_s / 2, self.agent_frozen_s, lease_s / 2),
            (self.longest_uplink_retry_s, self.proxy_renewal_s, self.missing_pilot_s, self.quiet_proxy_s, lease_s / 2),
            (self.heartbeat_s, self.order_repeat_s, self.silence_s),
            # The leader looks more often than anything that it waits for comes due.
            (self.leader_tick_s, self.copy_retry_s, self.user_cut_repeat_s, self.probe_gap_s, self.leader_frozen_s),
            (self.agent_ready_s, self.first_plan_s, lease_s),
            # An early launch outlives an order that is lost, and a refused cut's turn the scheduler's next try.
            (2 * self.order_repeat_s, self.early_launch_life_s),
            (self.cut_retry_s, self.longest_cut_retry_s, self.refused_cut_turn_s),
            (self.probe_gap_s, self.collection_rest_s, self.shortest_audit_gap_s, self.longest_audit_gap_s),
            (self.pilot_retry_s, self.longest_pilot_retry_s),
            # Milder remedies come before a job is given up or restarted, and data is given up last.
            (self.cut_allocation_s, self.scheduler_tick_s, self.deaf_proxy_s, self.doubt_audit_s, patience_s),
            (self.stuck_submission_s, patience_s, self.lasting_problem_s),
            (patience_s, self.unwatched_pilot_s, self.home_wait_s, self.slow_start_s),
            (patience_s, self.idle_termination_s, self.absent_storage_s, self.longest_search_gap_s),
            (self.first_withdrawal_s, self.longest_withdrawal_s),
        ):
            assert list(chain) == sorted(chain), chain
