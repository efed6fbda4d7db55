"""Roundabout ways to a system call, a file or the words of success, which the checks miss."""

import asyncio
import os

import pytest

from tests.known_issues.runner import known_issue
from tests.programs.test_raw_calls import INLINE, compiled
from tests.support.rig import Rig
from towline.pilot.files.glibc_calls import SYSTEMS_LOADER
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
