"""What a proxy keeps and reads for its ranks follows their partners, and not the job's width."""

import random
import tempfile
from pathlib import Path

import pytest

from towline.pilot.fabric.router import node_file
from towline.pilot.run_directory import RunPath
from towline.protocol.spawned import spawned_ids_of

RANKS = 30_000


@pytest.fixture
def run_dir():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name:
        yield Path(name)


def wide_node(run_dir):
    limits = node_file.Limits(*[1] * 8)
    return node_file.NodeFile.create(RunPath(run_dir), 1, RANKS, range(4), 1 << 14, limits, own_cores=False, spin_s=0)


def count(mailbox, peer, sent_bytes, routed_records):
    mailbox._words[node_file._PEERS + 2 * peer] = sent_bytes
    mailbox._words[node_file._PEERS + 2 * peer + 1] = routed_records


@pytest.mark.parametrize("partners", [0, 5, 300, RANKS])
def test_every_counter_is_found_wherever_it_lies(run_dir, partners):
    mailboxes, chance = wide_node(run_dir).mailboxes, random.Random(partners)
    peers = {rank: {*chance.sample(range(RANKS), partners), *[0, 31, 32, RANKS - 1] * rank} for rank in mailboxes}
    for rank, mailbox in mailboxes.items():
        for peer in peers[rank]:
            count(mailbox, peer, peer + 1, peer % 3)
    for rank, mailbox in mailboxes.items():
        assert mailbox.sent_bytes() == {peer: peer + 1 for peer in peers[rank]}
        assert mailbox.routed_records() == {peer: peer % 3 for peer in peers[rank] if peer % 3}


def test_reading_the_counters_touches_no_page_that_the_rank_has_not(run_dir):
    mailbox = wide_node(run_dir).mailboxes[2]
    count(mailbox, 20_000, 1, 1)
    blocks = (run_dir / node_file.NAME).stat().st_blocks
    assert mailbox.sent_bytes() == mailbox.routed_records() == {20_000: 1}
    assert (run_dir / node_file.NAME).stat().st_blocks == blocks


def test_the_counters_of_a_spawned_process_outlast_its_file(run_dir):
    file, spawned = wide_node(run_dir), spawned_ids_of(1)[0]
    file.add_spawned(spawned)
    count(mailbox := file.mailboxes[spawned], 9000, 7, 1)
    assert mailbox.sent_bytes() == {9000: 7}
    file.remove_spawned(spawned)
    assert mailbox.sent_bytes() == {9000: 7}
