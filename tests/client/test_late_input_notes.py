"""Which new names in its directory `run` takes for late inputs."""

from types import SimpleNamespace

from towline.cli import late_inputs
from towline.client.fetching.record import RECORD_VERSION, Record, Written, retire_record
from towline.store.tree import File


def test_what_has_come_back_from_a_side_job_is_none(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    monkeypatch.setattr(late_inputs, "note", (notes := []).append)
    (top := tmp_path.resolve() / "in").mkdir()
    late, record = late_inputs.LateInputs({"1": top}, None, []), Record(RECORD_VERSION, bytes(top))
    (top / "means").mkdir()
    for path in (top / "mean", top / "means/1", top / "mine"):
        path.write_text("1")
        mtime_ns = path.stat().st_mtime_ns
        record.written[bytes(path)] = Written(File(bytes(path), 0o644, mtime_ns, 1, []), "2 0 inputs", mtime_ns)
    retire_record(record)
    (top / "mine").write_text("made again")
    late.look([SimpleNamespace(deliveries=[])])
    assert [each.split()[0] for each in notes] == [str(top / "mine")]
