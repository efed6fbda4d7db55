"""Asks, before anything is sent, for all the paths outside its directory that a batch script is seen to need."""

import os
from pathlib import Path

from towline.client.members import Member
from towline.programs.outside_paths import OutsidePaths
from towline.programs.parts import is_within
from towline.protocol.jobs import WRITABLE_VARIABLE
from towline.protocol.software import COPIES
from towline.store.tree import SubmitterPaths


def advise_on_outside_paths(member: Member, paths: SubmitterPaths, *, is_one_machine: bool) -> str:
    """Raises Refusal if the job would surely fail. Returns a note, which may be empty."""
    if not (script := member.script):
        return ""
    spec = member.spec
    left_to_sites = [os.path.realpath(each) for each in spec.env.get(WRITABLE_VARIABLE, "").split(":") if each]

    def is_provided(real: str) -> bool:
        is_brought = any(f"{COPIES}{top}" in member.bundle for top in (real, *Path(real).parents))
        return is_one_machine or is_brought or any(is_within(real, top) for top in spec.site_software)

    may_change = [*map(os.fsdecode, paths.targets), *left_to_sites]
    outside = OutsidePaths(os.fsdecode(paths.directory), spec.member, may_change, is_provided)
    return outside.advice_for(script.text, script.env).give(script.name)
