"""How large a submission may be. The client checks it as it goes, and the coordinator again."""

import msgspec

from towline.protocol.base import Refusal
from towline.protocol.jobs import JobSpec

MAX_RANKS, MAX_NODES = 32_768, 1024  # of one job: see journal/gang-tree.md
MAX_SPEC_BYTES = 256 << 10
MAX_SUBMISSION_BYTES = 24 << 20
_FOLLOWED_BYTES = 5  # that a followed job takes in a spec, besides its id, which stands there twice


def check_size(spec: JobSpec, earlier_bytes: int) -> int:
    """Returns the size of a submission that has grown by this spec."""
    if (size_bytes := len(msgspec.msgpack.encode(spec))) > MAX_SPEC_BYTES:
        raise Refusal(f"a job's arguments and environment exceed {MAX_SPEC_BYTES >> 10} KiB", "invalid")
    if earlier_bytes + size_bytes > MAX_SUBMISSION_BYTES:
        if 4 * len(msgspec.msgpack.encode(spec.needs)) > size_bytes:
            raise _too_many_needed(len(spec.needs))
        raise Refusal(
            f"the jobs' arguments and environments exceed {MAX_SUBMISSION_BYTES >> 20} MiB; submit fewer at a time",
            "invalid",
        )
    return earlier_bytes + size_bytes


def check_followed(members: int, followed: int, id_chars: int) -> None:
    """For a call of `sbatch`, in which one word stands for all the members of an array."""
    if members * followed * (2 * id_chars + _FOLLOWED_BYTES) > MAX_SUBMISSION_BYTES:
        raise _too_many_needed(followed)


def _too_many_needed(count: int) -> Refusal:
    return Refusal(
        f"so many members cannot each depend on {count:,} jobs. Let one small job depend on those, and the array on it",
        "invalid",
    )
