"""Whether a failed edit is taken back, once it has added store servers."""

import pytest

from towline.admin import paused, service
from towline.admin.change import Change
from towline.admin.requests import Inspected, Updated
from towline.admin.rollout import Rollout
from towline.embedded import describe_local
from towline.protocol.base import Refusal
from towline.protocol.deployment import StoreConfig


def fail_at_last_site(top, monkeypatch, names, growing, verdict):
    """Gives what is said, the sites that were put back, and those whose data was checked."""
    rollout, put_back, checked = object.__new__(Rollout), [], []
    earlier, home = (describe_local(top / name, list(names)) for name in ("earlier", "later"))
    for name in growing:
        home.deployment.sites[name].stores.append(StoreConfig(address=f"unix:{name}-more", path=f"{name}-more"))
    home.save(home.deployment)

    def send(source, name):
        if source is earlier:
            put_back.append(name)
        elif name == names[-1]:
            raise Refusal("a mistyped path")
        return Updated(is_queued=False, warnings=[])

    def check(_, sites):
        checked.extend(sites)
        if verdict:
            raise verdict

    monkeypatch.setattr(service, "require_other_copies", check)
    monkeypatch.setattr(paused, "resume", lambda *_: None)
    rollout._home, rollout._earlier, rollout._change = home, earlier, Change(earlier.deployment, home.deployment)
    rollout._found = {name: Inspected(applied=None, is_stopped_for_upgrade=False, has_new_keys=False) for name in names}
    rollout._send, rollout._is_current, rollout._tell = send, lambda _: False, print
    rollout._sent, rollout._queued, rollout._health = [], set(), service.Health()
    rollout.outcomes, rollout.is_upgrade = {}, False
    with pytest.raises(Refusal, match="mistyped"):
        for name in names:
            rollout.update(name)
    return rollout._go_back(), sorted(put_back), checked


@pytest.mark.parametrize("verdict", [Refusal("no sound copy at another site"), OSError("no coordinator answers")])
@pytest.mark.parametrize("names", ["abc", "ab"])
def test_new_servers_that_may_hold_the_only_copies_are_kept(tmp_path, monkeypatch, names, verdict):
    said, put_back, checked = fail_at_last_site(tmp_path, monkeypatch, names, names, verdict)
    assert not put_back and checked == list(names[:-1]) and "has not been taken back" in said


def test_new_servers_are_given_up_once_their_data_is_known_to_have_other_copies(tmp_path, monkeypatch):
    said, put_back, checked = fail_at_last_site(tmp_path, monkeypatch, "abc", "abc", None)
    assert put_back == ["a", "b", "c"] and checked == ["a", "b"] and "taken back at all sites" in said


@pytest.mark.parametrize(("names", "growing"), [("abc", ""), ("abc", "b"), ("a", "a")])
def test_nothing_is_asked_if_old_servers_have_a_copy_of_everything(tmp_path, monkeypatch, names, growing):
    said, put_back, checked = fail_at_last_site(tmp_path, monkeypatch, names, growing, Refusal("unasked"))
    assert put_back == list(names) and not checked and "taken back at all sites" in said
