"""The processor features that a process image can come to depend on."""

from collections.abc import Iterable
from functools import cache

VENDOR_PREFIX = "vendor:"  # followed by the vendor's name, it is listed among the features

# Instructions that a compiler or a library may pick at run time, by their names in /proc/cpuinfo.
_USER_FLAGS = frozenset(
    {
        *("pni", "ssse3", "sse4_1", "sse4_2", "sse4a", "popcnt", "cx16", "movbe", "abm", "bmi1", "bmi2", "adx"),
        *("aes", "pclmulqdq", "sha_ni", "gfni", "vaes", "vpclmulqdq", "rdrand", "rdseed", "rtm", "xsave", "xsavec"),
        *("avx", "avx2", "f16c", "fma", "fma4", "xop", "avx_vnni"),
    }
)


@cache
def cpu_flags() -> list[str]:
    """This node's features and vendor, sorted."""
    flags = [flag for flag in _stated("flags") if flag in _USER_FLAGS or flag.startswith(("avx512", "amx_"))]
    return sorted([*flags, VENDOR_PREFIX + "".join(_stated("vendor_id"))])


@cache
def can_mask_cpuid() -> bool:
    return "cpuid_fault" in _stated("flags")


def _stated(field: str) -> list[str]:
    """Of the first processor. The kernel takes its time to describe each further one."""
    with open("/proc/cpuinfo") as lines:
        return next(line for line in lines if line.startswith(field)).partition(":")[2].split()


def missing_flags(needed: Iterable[str]) -> list[str]:
    """Those of `needed` that this node lacks."""
    return sorted(set(needed).difference(cpu_flags()))
