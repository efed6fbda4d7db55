import os
from pathlib import Path

from tests.support.lab import site, start_lab, trace, wait_until  # noqa: F401
from towline.client import Client, Job
from towline.client.members import expand

FORCING_BYTES = 40 << 20


def test_an_agent_with_a_full_disk_goes_on_launching_and_says_so(start_lab, tmp_path):  # noqa: F811
    lab = start_lab(trace(site("kestrel"), site("marlin")))
    (tmp_path / "in").mkdir()
    job = Job(command=["echo", "ran"], ranks=1, input=str(tmp_path / "in"), sites=["marlin"])
    lab.fault("disk_full", daemon="agent-marlin-0")
    with Client(lab.home) as client:
        (status,) = client.wait(client.submit(job), timeout_s=120)
        assert b"".join(client.logs(status.id)) == b"ran\n"
        wait_until(lambda: any("cannot write its state" in (each.problem or "") for each in client.sites()))


def test_a_large_input_that_members_share_is_stored_and_sent_once_per_site(start_lab, tmp_path):  # noqa: F811
    lab = start_lab()
    (tmp_path / "forcing").write_bytes(os.urandom(FORCING_BYTES))
    for member in range(1, 7):
        (tmp_path / f"m{member}").mkdir()
        (tmp_path / f"m{member}/forcing").symlink_to(tmp_path / "forcing")
        (tmp_path / f"m{member}/namelist").write_text(str(member))
    read_it = ["sh", "-c", "cat forcing | wc -c"]
    with Client(lab.home) as client:
        for name in ("kestrel", "marlin", "pool"):
            job = Job(command=read_it, ranks=1, input=f"{tmp_path}/m{{member}}", array="1-6", sites=[name])
            for status in client.wait(client.submit(job), timeout_s=120):
                assert int(b"".join(client.logs(status.id))) == FORCING_BYTES
        wait_until(lambda: sum(each.stored_bytes for each in client.sites()) >= 2 * FORCING_BYTES)
        sites = client.sites()
        member = expand(job, client.home.deployment)[0]
    spare = (source for name, source in member.bundle.items() if name not in member.software)
    spare_bytes = sum(source.stat().st_size for source in spare if isinstance(source, Path))  # the standard commands
    assert max(each.stored_bytes for each in sites) < 1.5 * FORCING_BYTES + spare_bytes
    assert sum(each.sent_bytes for each in sites) < 3 * FORCING_BYTES + 2 * spare_bytes
