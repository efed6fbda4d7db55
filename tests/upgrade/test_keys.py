"""A key that a released commit stored still gives its jobs, or is refused with the cause."""

import pytest

from tests.upgrade.releases import uninstall


@pytest.mark.parametrize("commit", ["eda2cb8"])
def test_a_key_from_before_the_upgrade(old, new, tmp_path):
    (code := tmp_path / "code").mkdir()
    (code / "model.py").write_text("print(1)")
    (code / "settings").write_text("1")
    sent = ["submit", "--key", "sent", "--software", "mine", "-n", 1, "/usr/bin/python3", code / "model.py"]
    in_place = ["submit", "--key", "in place", "-n", 1, "/usr/bin/python3", code / "model.py"]
    try:
        ids = [old(*words).stdout for words in (sent, in_place)]
        old("wait", 1, 2)
    finally:
        old("down")
    uninstall(old)
    try:
        new("up")
        assert new(*sent).stdout == ids[0]
        assert "job 2, which ran under an earlier release" in new(*in_place, status=1).stderr
        (code / "settings").write_text("2")
        assert f"{code}/settings is not as it was" in new(*sent, status=1).stderr
        assert "job 1, of an earlier release," in new("submit", "--retries", 1, *sent[1:], status=1).stderr
    finally:
        new("down")
