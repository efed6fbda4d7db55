"""A submission's key stands for one thing only. This tells a repeat from something else under the same key.

It compares the specs. The client then compares the files that the jobs have read outside them (client/repeats.py).
"""

from collections.abc import Iterator, Sequence

import msgspec
from blake3 import blake3
from msgspec.structs import replace

from towline.protocol.base import Refusal
from towline.protocol.jobs import JobSpec

_MOST_NAMED = 5
_SOFTWARE = "program, libraries or environment"
_WORDS = {
    "inputs": "input files",
    "software_id": _SOFTWARE,
    "content_id": _SOFTWARE,
    "input_path": "input directory",
    "datasets": "datasets or their files",
    "needs_id": "jobs that it needs",
}


def require_repeat(specs: Sequence[JobSpec], earlier: Sequence[JobSpec | str], owner: str, *, fully: bool) -> None:
    """`earlier` has the `fingerprint` of a job that has been removed, or "" if there is none.

    Unless `fully`, only commands and members are compared.
    """
    if len(specs) != len(earlier):
        raise _refusal(owner, f"with {len(earlier)} job{'s' * (len(earlier) > 1)}, not {len(specs)}")
    for spec, old in zip(specs, earlier, strict=True):
        if isinstance(old, str):
            if fully and old not in map(fingerprint, _readings(spec)):
                what = "differs" if old else "can no longer be compared"
                raise _refusal(owner, f"and member {spec.member}, which has been removed, {what}")
        elif differences := _in_outline(spec, old) or (fully and _in_detail(spec, old)):
            raise _refusal(owner, f"with a difference in {', '.join(differences[:_MOST_NAMED])}")


def refuse_incomparable(owner: str) -> Refusal:
    return _refusal(owner, "under a release whose submissions cannot be compared with this one")


def fingerprint(spec: JobSpec) -> str:
    """Fields at their defaults are left out, so that it stays the same when a release adds one."""
    plain = JobSpec(programs=[], inputs="")
    spec = _comparable(spec)
    given = {name: getattr(spec, name) for name in _differing(spec, plain)}
    return blake3(msgspec.msgpack.encode(given, order="deterministic")).hexdigest(16)


def _readings(spec: JobSpec) -> Iterator[JobSpec]:
    """The spec, and the spec as older clients would have made it."""
    yield spec
    yield from (replace(spec, content_id=former) for former in spec.former_content_ids)
    yield replace(spec, content_id="", needs_id="")


def _in_outline(spec: JobSpec, old: JobSpec) -> list[str]:
    pairs = {
        "the command": ([each.argv for each in spec.programs], [each.argv for each in old.programs]),
        "the number of ranks": ([each.ranks for each in spec.programs], [each.ranks for each in old.programs]),
        "the members": (spec.member, old.member),
    }
    return [what for what, (new, before) in pairs.items() if new != before]


def _in_detail(spec: JobSpec, old: JobSpec) -> list[str]:
    if not (spec.content_id and old.content_id):
        spec, old = (replace(each, content_id="", needs_id="") for each in (spec, old))
    elif old.content_id in spec.former_content_ids:
        spec = replace(spec, content_id=old.content_id)
    # A needed job that has been removed since is missing from `spec`. But a name may have come to mean another job.
    named = set(spec.needs).difference(spec.queue.follows if spec.queue else ())  # `singleton` finds the job itself
    other_needs = ["the jobs that it needs"] if spec.needs_id and not named <= set(old.needs) else []
    spec, old = _comparable(spec), _comparable(old)
    names = _differing(spec, old) if spec != old else []
    variables = sorted({name for name, _ in spec.env.items() ^ old.env.items()})
    return [
        *(f"the {_WORDS[name]}" if name in _WORDS else f"`{name}`" for name in names if name != "env"),
        *(f"the variable {name[:80]}" for name in variables),
    ] or other_needs


def _differing(spec: JobSpec, other: JobSpec) -> list[str]:
    return [name for name in JobSpec.__struct_fields__ if getattr(spec, name) != getattr(other, name)]


def _comparable(spec: JobSpec) -> JobSpec:
    """As it was submitted, less what an id stands for. A bundle lists the submitter's directories, which change."""
    spec = replace(spec, inputs=spec.submitted_inputs or spec.inputs, submitted_inputs=None, bundle=None)
    # These follow from the software, and older clients do not send them.
    spec.built_with = spec.mpi_version = spec.neighbour_order = ""
    spec.former_content_ids, spec.first_script, spec.made, spec.cells = [], None, None, None
    spec.inherited_deliveries = msgspec.UNSET
    spec.datasets = [replace(each, root="") for each in spec.datasets]
    if spec.queue:
        follows = {} if spec.needs_id else spec.queue.follows
        if spec.queue.in_turn and (first := spec.queue.array_id):  # the coordinator has added the member before
            spec.needs = [job for job in spec.needs if int(job) < int(first)]
            follows = {job: ending for job, ending in follows.items() if int(job) < int(first)}
        spec.queue = replace(
            spec.queue,
            array_id="",
            follows=follows,
            received=[],
            beside=None,
            copy=None,
            shared_id=None,
            one_must_fail=[],
            names_in_folders=[],
            implied={},
            writes=[],
            node_size="asked",
            asked_task_cores=0,
            asked_node_cores=0,
            threads=0,
            sets_threads=False,
        )
        spec.queue.callers_limits = {}  # no user's key has any, and a fingerprint can hold only keys that are text
        spec.queue.in_turn = False
    if spec.content_id:
        spec.software_id = ""
    if spec.needs_id:
        spec.needs, spec.input_from = [], []
    return spec


def _refusal(owner: str, how: str) -> Refusal:
    text = f"this key was used for {owner}, {how}. Nothing was submitted; give new work a new key"
    return Refusal(text, "key_in_use")
