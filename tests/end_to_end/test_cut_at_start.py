"""A cut that comes while a process starts. See journal/bugs/spawned-process-hangs-after-a-move.md."""

from tests.support.lab import running_lab, site, trace, wait_until
from tests.support.scenario import compile_into
from towline.client import Client, Job


def test_a_process_is_not_saved_while_the_library_sets_itself_up(tmp_path):
    inputs, gate = tmp_path / "in", tmp_path / "shared" / "gate"
    gate.parent.mkdir()
    command = compile_into(inputs, "cc", "cut_at_start.c", "-rdynamic")
    (inputs / "given").write_text("an input\n")
    sites = trace(site("kestrel", node_limit=1), site("marlin", node_limit=1))
    with (
        running_lab(tmp_path / "lab", sites, shared=[str(gate.parent)], coordinators=1, stores=1) as lab,
        Client(lab.home) as client,
    ):
        [id] = client.submit(Job(command=[*command, str(gate)], ranks=1, input=str(inputs), raw_calls="allow"))
        wait_until(lambda: client.status(id).state == "running", 200, "the start")
        assert client.hold([id])[0].checkpoints
        gate.touch()
        client.release([id])
        assert client.wait([id], timeout_s=200)[0].state == "completed"
        client.fetch(id, tmp_path / "out")
    assert (tmp_path / "out" / "made").read_text() == "an input\n"
