"""Roundabout ways to a system call, a file or the words of success, which the checks miss."""

import asyncio
import os
import subprocess

import pytest

from tests.image.node import Job
from tests.known_issues.runner import known_issue
from tests.programs.test_raw_calls import INLINE, compiled
from tests.support.rig import Rig
from towline.pilot.files.glibc_calls import SYSTEMS_LOADER
from towline.pilot.image import owner
from towline.protocol.orders import Exited


@pytest.fixture
def inputs(tmp_path):
    (inputs := tmp_path / "in").mkdir()
    return inputs


def failure_of(inputs, script, **options):
    async def run():
        async with Rig(inputs.parent / "rig") as rig:
            spec = await rig.spec(1, "sh", "-ec", script, inputs=inputs, **options)
            return (await rig.launch(spec, await rig.add_nodes("a")).report(Exited)).failure

    return asyncio.run(run())


@known_issue("undecoded-code-gets-the-nodes-id")
def test_a_program_that_is_given_to_the_loader_is_decoded(inputs):
    compiled(inputs, f"int main(void) {{ long n = 39; {INLINE}; return n < 0; }}")
    return failure_of(inputs, f"{os.fsdecode(SYSTEMS_LOADER)} ./program")


@known_issue("undecoded-code-gets-the-nodes-id")
def test_so_is_a_library_of_a_sites_command(inputs, tmp_path):
    (site := tmp_path / "site").mkdir()
    library = compiled(site, f"int ask(void) {{ long n = 39; {INLINE}; return n < 0; }}", "-shared", "-fPIC")
    source = "int ask(void); int main(void) { return ask(); }"
    subprocess.run(["cc", "-xc", "-", "-xnone", library, "-o", site / "tool"], input=source, text=True, check=True)
    return failure_of(inputs, str(site / "tool"))


@known_issue("inline-getuid-differs-after-a-move")
def test_an_inline_getuid_gives_the_ranks_first_account(tmp_path, monkeypatch):
    """The first account is only said to be another."""
    publish = owner.publish
    monkeypatch.setattr(owner, "publish", lambda run_dir, rank, _: publish(run_dir, rank, (4242, 4343)))
    wait = 'write(1, "up ", 3); while (access("go", 0)) usleep(10000)'
    source = f'int main(void) {{ {wait}; long n = 102; {INLINE}; printf("%d %ld", getuid(), n); return 0; }}'

    async def run():
        job = Job(tmp_path)
        try:
            await job.start(compiled(job.inputs, source).name)
            await job.until_printed("up")
            await job.move()
            job.go_on()
            return await job.output()
        finally:
            await job.close()

    _, by_library, inline = asyncio.run(run()).split()
    assert by_library == "4242"
    return inline == by_library
