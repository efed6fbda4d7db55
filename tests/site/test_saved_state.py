import asyncio
import contextlib
import random
import threading

import msgspec
import pytest

from tests.stub_ranks.rig import describe_stubs
from tests.support.agent_rig import RUN, Rig
from towline.protocol.base import Refusal
from towline.protocol.deployment import Timing
from towline.site import agent
from towline.site.pilot import Pilot
from towline.site.saved_state import (
    SavedState,
    decode_saved_state,
    encode_saved_state,
    load_saved_state,
    merge_saved_states,
    write_saved_state,
)


@pytest.fixture
def memory():
    rig = Rig()
    rig.run_pilot("p", nodes=2)
    rig.launch(RUN, ("p", 0))
    return rig.disk


def test_memory_comes_back_as_it_was_saved(memory, tmp_path):
    assert load_saved_state(tmp_path / "agent" / "file") == SavedState()
    write_saved_state(tmp_path / "agent" / "file", memory)
    assert load_saved_state(tmp_path / "agent" / "file") == memory


def test_an_unknown_version_is_refused():
    with pytest.raises(Refusal, match="version 99"):
        decode_saved_state(b'{"version": 99, "pilots": "reshaped"}', "file")


def test_no_flipped_bit_is_believed(memory, tmp_path):
    whole = encode_saved_state(memory)
    for at in range(len(whole)):
        (tmp_path / "file").write_bytes(whole[:at] + bytes([whole[at] ^ 1 << at % 8]) + whole[at + 1 :])
        assert load_saved_state(tmp_path / "file") == SavedState()


def test_damage_to_the_first_releases_file_is_refused_or_harmless(memory):
    luck, whole, refused = random.Random(1), msgspec.json.encode(memory), 0
    for _ in range(3000):
        data = bytearray(whole[: luck.choice([len(whole), len(whole), luck.randrange(1, len(whole))])])
        data[luck.randrange(len(data))] = luck.choice([luck.randrange(256), *b"019-"])
        try:
            found = decode_saved_state(bytes(data), "file")
        except Refusal:
            refused += 1
        else:
            for known in found.pilots:
                Pilot.recall(known, found.cpus, 0.0).news(0.0)
    assert 0 < refused < 3000


def test_a_standby_never_lowers_what_it_has_seen(memory):
    merged = merge_saved_states(SavedState(highest_term=9, highest_epochs={"1": 4, "2": 1}), memory)
    assert (merged.highest_term, merged.highest_epochs, merged.pilots) == (9, {"1": 4, "2": 1}, memory.pilots)


async def test_a_hung_disk_fails_the_agents_saves_until_it_answers(tmp_path, monkeypatch):
    home = describe_stubs(tmp_path, {"a": 1, "b": 1}, 4, 1, Timing(lease_s=1.0))
    answers, written = threading.Event(), []
    monkeypatch.setattr(agent, "write_saved_state", lambda _, saved: answers.wait(30) and written.append(saved))
    save = agent.Agent(home, "a", 0)._save
    for term in (1, 2):
        with pytest.raises(OSError, match="has not answered"):
            await save(SavedState(highest_term=term))
    answers.set()
    while len(written) < 2:
        await asyncio.sleep(0.01)
        with contextlib.suppress(OSError):
            await save(SavedState(highest_term=3))
    assert [each.highest_term for each in written[:2]] == [1, 3]
