"""A submission's key stands for one thing only. This tells a repeat from something else under the same key."""

from collections.abc import Sequence

from msgspec.structs import fields, replace

from towline.protocol.base import Refusal
from towline.protocol.jobs import JobSpec

_MOST_NAMED = 5
_WORDS = {"inputs": "input files", "software_id": "program, libraries or environment", "input_path": "input directory"}


def require_repeat(specs: Sequence[JobSpec], earlier: Sequence[JobSpec | None], owner: str, *, fully: bool) -> None:
    """`earlier` has None for a job that has been removed. Unless `fully`, only commands and members are compared."""
    if len(specs) != len(earlier):
        raise _refusal(owner, f"{len(earlier)} job{'s' * (len(earlier) > 1)}, not {len(specs)}")
    for spec, old in zip(specs, earlier, strict=True):
        if old and (differences := _in_outline(spec, old) or (fully and _in_detail(spec, old))):
            raise _refusal(owner, f"a difference in {', '.join(differences[:_MOST_NAMED])}")


def _in_outline(spec: JobSpec, old: JobSpec) -> list[str]:
    pairs = {
        "the command": ([each.argv for each in spec.programs], [each.argv for each in old.programs]),
        "the number of ranks": ([each.ranks for each in spec.programs], [each.ranks for each in old.programs]),
        "the members": (spec.member, old.member),
    }
    return [what for what, (new, before) in pairs.items() if new != before]


def _in_detail(spec: JobSpec, old: JobSpec) -> list[str]:
    spec, old = _as_submitted(spec), _as_submitted(old)
    if spec == old:
        return []
    names = [field.name for field in fields(JobSpec) if getattr(spec, field.name) != getattr(old, field.name)]
    # A bundle lists the submitter's directories, which keep changing.
    names = [name for name in names if name != "bundle"]
    variables = sorted({name for name, _ in spec.env.items() ^ old.env.items()})
    return [
        *(f"the {_WORDS[name]}" if name in _WORDS else f"`{name}`" for name in names if name != "env"),
        *(f"the variable {name[:80]}" for name in variables),
    ]


def _as_submitted(spec: JobSpec) -> JobSpec:
    return replace(spec, inputs=spec.submitted_inputs, submitted_inputs=None) if spec.submitted_inputs else spec


def _refusal(owner: str, difference: str) -> Refusal:
    text = f"this key was used for {owner}, with {difference}. Nothing was submitted; give new work a new key"
    return Refusal(text, "key_in_use")
