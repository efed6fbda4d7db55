"""The hub and the relays of a whole gang, with notes delayed at random but in order on each edge."""

import functools
import random
from collections import Counter, defaultdict, deque

import pytest

from towline.pilot.files.coherence.hub import Applied, Batch, Grant, Revoke, Settled, Want, Yield
from towline.pilot.files.coherence.relay import Relay
from towline.pilot.files.replica.file_table import Token
from towline.protocol.gang_tree import FAN_OUT, GangTree


class Gang:
    def __init__(self, sites, fan_out):
        self.tree, self.nodes = GangTree(sites, fan_out), range(len(sites))
        self.edges, self.sent = defaultdict(deque), Counter()  # a node's inbox is its edge to itself
        self.relays = [
            Relay(self.tree, node, 1, functools.partial(self.send, node), functools.partial(self.send, node, node))
            for node in self.nodes
        ]
        self.held, self.asked = [Token.SHARED] * len(sites), [Token.NONE] * len(sites)
        self.seen, self.unsettled = [[] for _ in sites], [deque() for _ in sites]
        self.times_seen, self.drops, self.freed = Counter(), Counter(), [[] for _ in sites]

    def send(self, node, neighbour, note):
        self.edges[node, neighbour].append(note)
        self.sent[node, neighbour] += 1

    def say(self, node, note):
        if isinstance(note, Batch):
            self.unsettled[node].append(note.count)
            self.drops.update(note.dropped)
        self.relays[node].pass_up(node, note)

    def deliver(self, edge):
        (sender, node), note = edge, self.edges[edge].popleft()
        if not self.edges[edge]:
            del self.edges[edge]
        if sender == node:
            self.take(node, note)
        elif sender == self.tree.parents[node]:
            self.relays[node].pass_down(*note)
        else:
            self.relays[node].pass_up(*note)

    def take(self, node, note):
        if isinstance(note, Grant):
            self.held[node] = note.token
            self.asked[node] = Token.NONE if self.asked[node] <= note.token else self.asked[node]
            assert Token.EXCLUSIVE not in self.held or self.held.count(Token.NONE) == len(self.nodes) - 1
        elif isinstance(note, Revoke):
            self.held[node] = Token.NONE
            self.say(node, Yield())
        elif isinstance(note, Settled):
            assert self.times_seen[self.unsettled[node].popleft()] == len(self.nodes)
        else:
            assert note.changes or note.origin == node
            assert all(self.drops[file_id] == len(self.nodes) for file_id in note.dropped)
            self.seen[node].append(note.count)
            self.times_seen[note.count] += 1
            self.freed[node] += note.dropped
            if note.origin != node:
                self.say(node, Applied(len(self.seen[node]), node))


@pytest.mark.parametrize("seed", range(40))
def test_the_hub_never_grants_clashing_tokens_and_leaves_nobody_waiting(seed):
    rng = random.Random(seed)
    gang = Gang(sorted(rng.choices("ab", k=rng.choice([2, 4, 4, 9]))), rng.choice([1, 2, FAN_OUT]))
    still_open = [rng.sample(range(20), 20) for _ in gang.nodes]
    step = 0
    while (step := step + 1) < 3000 or gang.edges:
        node, chance, token = rng.choice(gang.nodes), rng.random() if step < 3000 else 1, Token(rng.choice([1, 2]))
        if chance < 0.03 and max(gang.held[node], gang.asked[node]) < token:
            gang.asked[node] = token
            gang.say(node, Want(token))
        elif 0.03 < chance < 0.06:
            dropped, still_open[node] = still_open[node][:4], still_open[node][4:]
            gang.say(node, Batch(node, step, b"changes", dropped=dropped))
        elif gang.edges:
            gang.deliver(rng.choice(list(gang.edges)))
    assert not any(gang.asked) and not any(gang.unsettled)
    assert all(batches == gang.seen[0] for batches in gang.seen)
    by_all = sorted(file_id for file_id, count in gang.drops.items() if count == len(gang.nodes))
    assert by_all and all(sorted(freed) == by_all for freed in gang.freed)


def test_a_node_of_the_widest_gang_has_few_neighbours_and_a_batch_crosses_between_sites_once():
    gang = Gang("a" * 235 + "b" * 235, FAN_OUT)
    writers = gang.nodes[::10]
    for node in writers:
        gang.say(node, Batch(node, node, b"changes"))
    while gang.edges:
        gang.deliver(next(iter(gang.edges)))
    assert not any(gang.unsettled) and all(len(batches) == len(writers) for batches in gang.seen)
    assert max(Counter(node for node, other in gang.sent if node != other).values()) <= FAN_OUT + 1
    assert {edge for edge in gang.sent if (edge[0] < 235) != (edge[1] < 235)} == {(0, 235), (235, 0)}
    assert gang.sent[0, 235] == len(writers) + sum(node >= 235 for node in writers)  # each, and its `Settled`
