"""Campaigns in which the links and stores are full: alone, with packets lost, and with one site's chunks in S3."""

import contextlib
import itertools
import json
import random
import subprocess
import time

from tests.promises.bucket import TROUBLES, bucket_for
from tests.promises.disks import look_at_disks
from tests.promises.hosts import on_each_host
from tests.promises.load import REST_WITHIN_S, Load
from tests.promises.nemesis import Nemesis
from tests.promises.record import Record, wait_for
from tests.promises.stage import SITES, staged
from tests.promises.workload import Shape
from tests.support.lab import site, trace
from towline.client import Refusal
from towline.lab import linux
from towline.lab.network import TOOL_PATH
from towline.protocol.deployment import Timing

_TIMING = Timing(lease_s=6.0, patience_s=12.0, idle_pilot_s=15.0, orphan_s=90.0)
_USERS, _AUDIT_EVERY_S = 4, 6.0
_LOSS = """table ip loss { chain in { type filter hook input priority 0
    iif != "lo" numgen random mod 100 < 2 counter drop; }; }"""


def crowded_faults(directory, seed, faults, look=look_at_disks, more_strikes=()):
    """Most ranks have 6 to 10 MB and are cut every 2 s. Every fourth fault empties a site and hits a server.

    Odd seeds have a lone coordinator. With one seed in three, nodes write their site's storage themselves.
    """
    luck = random.Random(seed)
    shapes = [
        Shape(ranks, luck.randrange(10**6), 400, ballast_kb=luck.randrange(6000, 10000), checkpoint_every="2s")
        for ranks in (2, 3, 5)
    ]
    shapes.append(Shape(2, seed, 400, ballast_kb=40_000, checkpoint_every="10s"))  # a move fills such ranks early
    stores, card_bytes_s = luck.choice([3, 4, 6]), luck.uniform(6e6, 15e6)
    rates = {"node_bytes_s": 2 * card_bytes_s, "storage_bytes_s": stores * card_bytes_s}
    sites = [site(name, slots_per_node=2, node_limit=4, wall_limit_s=120, notice_s=6.0, **rates) for name in SITES]
    lab_trace = trace(*sites, rtt_ms=10.0, jitter_ms=2.0, link_bytes_s=luck.uniform(10e6, 30e6))
    options = {"stores": stores, "timing": _TIMING}
    options |= {"coordinators": 1 if seed % 2 else 3, "shared_storage": [] if seed % 3 else [SITES[0]]}
    with staged(directory, shapes, lab_trace, look=look, **options) as stage:
        stage.load, nemesis = Load(stage.users, seed, shapes, _USERS), Nemesis(stage, seed, timing=_TIMING)
        stage.users.start(_audit_again_and_again, stage.users)
        nemesis.keep_old_disks()
        strikes = [nemesis.strike] * 3 + [lambda: _empty_a_site(stage, luck, stores)]
        strikes += [lambda strike=strike: strike(stage, luck) for strike in more_strikes]
        for strike in itertools.islice(itertools.cycle(strikes), faults):
            wait_for(strike, REST_WITHIN_S, 0.25)
            time.sleep(luck.expovariate(1 / 3))
            wait_for(lambda: len(stage.lab.state().faults) < 3, 30.0, 0.25)
        stage.come_to_rest(stage.load.wind_down(), REST_WITHIN_S)
    return Record(directory)


def _audit_again_and_again(users):
    """A collection that takes too much shows only some time after the checkpoint has counted."""
    while True:
        users.pause(_AUDIT_EVERY_S)
        users.audit({root for root in users.roots() if root[1] == "checkpoint"})


def _empty_a_site(stage, luck, stores):
    if not (busy := stage.lab.busy()):
        return False
    name = luck.choice(busy).site
    for pilot in stage.lab.running(name):
        with contextlib.suppress(Refusal):  # it has just ended
            stage.lab.preempt(pilot.id)
    time.sleep(luck.uniform(0, 3))
    kind = luck.choice(["kill", "freeze", "lose_host", "disk_hung"])
    daemon = f"store-{luck.choice([name, *SITES])}-{luck.randrange(stores)}"
    stage.lab.fault(kind, daemon=daemon, duration_s=luck.uniform(1, 20))
    stage.recorder.add("struck", label=f"notice to a whole site, and {kind} store")
    return True


def lossy_faults(directory, seed, faults):
    """Each host of a store or a gateway loses one packet in fifty, from its own site too. It needs `nft`."""

    def nft(network_fd, *arguments, text=None):
        with linux.in_network(network_fd):
            run = {"input": text, "text": True, "env": {"PATH": TOOL_PATH}}
            return subprocess.check_output(["nft", *arguments], **run)

    daemons = r"-m towline\.(store|site\.gateway)"
    with on_each_host(directory / "lab", daemons, lambda network_fd: nft(network_fd, "-f", "-", text=_LOSS)) as hosts:
        record = crowded_faults(directory, seed, faults)
        rules = (json.loads(nft(network_fd, "-j", "list ruleset"))["nftables"][-1]["rule"] for network_fd in hosts)
        lost = sum(part["counter"]["packets"] for rule in rules for part in rule["expr"] if "counter" in part)
    print(f"{lost:>9,} packets lost")
    assert lost
    return record


def bucket_faults(directory, seed, faults):
    """The last site's servers keep their chunks in a mock of S3, which has troubles of its own."""
    with bucket_for(directory / "lab", SITES[-1]) as bucket:

        def trouble(stage, luck):
            bucket.suffer(kind := luck.choice(TROUBLES), luck.uniform(2, 20))
            stage.recorder.add("struck", label=f"S3 {kind}")
            return True

        record = crowded_faults(directory, seed, faults, bucket.look_at_disks, [trouble, trouble])
    print(*(f"{count:>9,} {what}" for what, count in bucket.counts.items()), sep="\n")
    assert bucket.counts["chunks audited in S3"]
    return record
