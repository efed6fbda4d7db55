"""Keeps a process to the processor features of its job's baseline, so that every site of the job can restore it.

Libraries pick their instructions once, when they load. Those that ask the processor get a masked answer where CPUID
can be made to fault (native/image/cpuid.c). The variables cover glibc, which asks before any library of ours can run,
and the best-known others on processors that cannot fault.
"""

from collections.abc import Collection, Mapping

from towline.host.cpu import can_mask_cpuid, cpu_flags

# The bit of each feature, by word: leaf 1 ECX; leaf 7 EBX, ECX and EDX; leaf 7.1 EAX; leaf 0x80000001 ECX.
CPUID_WORDS: tuple[dict[str, int], ...] = (
    {"pni": 0, "pclmulqdq": 1, "ssse3": 9, "fma": 12, "cx16": 13, "sse4_1": 19, "sse4_2": 20, "movbe": 22}
    | {"popcnt": 23, "aes": 25, "avx": 28, "f16c": 29, "rdrand": 30},
    {"bmi1": 3, "avx2": 5, "bmi2": 8, "rtm": 11, "avx512f": 16, "avx512dq": 17, "rdseed": 18, "adx": 19}
    | {"avx512ifma": 21, "avx512pf": 26, "avx512er": 27, "avx512cd": 28, "sha_ni": 29, "avx512bw": 30, "avx512vl": 31},
    {"avx512vbmi": 1, "avx512_vbmi2": 6, "gfni": 8, "vaes": 9, "vpclmulqdq": 10, "avx512_vnni": 11}
    | {"avx512_bitalg": 12, "avx512_vpopcntdq": 14},
    {"avx512_4vnniw": 2, "avx512_4fmaps": 3, "avx512_vp2intersect": 8, "amx_bf16": 22, "avx512_fp16": 23}
    | {"amx_tile": 24, "amx_int8": 25},
    {"avx_vnni": 4, "avx512_bf16": 5, "amx_fp16": 21},
    {"abm": 5, "sse4a": 6, "xop": 11, "fma4": 16},
)
_GLIBC_NAMES = {"abm": "LZCNT"} | {
    flag: flag.upper()
    for flag in (
        *("ssse3", "sse4_1", "sse4_2", "popcnt", "movbe", "bmi1", "bmi2", "rtm", "xsavec", "avx", "avx2", "fma"),
        *("fma4", "avx512f", "avx512cd", "avx512bw", "avx512dq", "avx512vl", "avx512er", "avx512pf"),
    )
}
# numpy's groups and the features of each; some releases warn of a name that they do not know, so it is a last resort.
_NUMPY_GROUPS = (
    ("X86_V3 AVX AVX2 FMA3 F16C", {"avx", "avx2", "fma", "f16c", "bmi1", "bmi2"}),
    ("X86_V4 AVX512F AVX512CD AVX512_SKX", {"avx512f", "avx512cd", "avx512bw", "avx512dq", "avx512vl"}),
    ("AVX512_CLX AVX512_CNL AVX512_ICL", {"avx512_vnni", "avx512ifma", "avx512vbmi", "avx512_vbmi2", "avx512_bitalg"}),
    ("AVX512_SPR", {"avx512_fp16"}),
)
# OpenBLAS picks by the processor's model, so its rounding would follow the node even within one baseline.
_OPENBLAS_CORES = (("avx512vl", "SkylakeX"), ("avx2", "Haswell"), ("avx", "Sandybridge"), ("sse4_2", "Nehalem"))


def pin_to(baseline: Collection[str], user_env: Mapping[str, str]) -> dict[str, str]:
    """An empty baseline stands for this node's own features."""
    # A lazy binding saves registers in as much room as the first processor needed.
    env = {"LD_BIND_NOW": "1"}
    if not baseline:
        return env
    absent = {flag for word in CPUID_WORDS for flag in word}.union(_GLIBC_NAMES).difference(baseline)
    masks = [sum(1 << bit for flag, bit in word.items() if flag in absent) for word in CPUID_WORDS]
    hidden = ",".join(f"-{name}" for flag, name in _GLIBC_NAMES.items() if flag in absent)
    env["GLIBC_TUNABLES"] = ":".join(filter(None, (user_env.get("GLIBC_TUNABLES"), f"glibc.cpu.hwcaps={hidden}")))
    env["TOWLINE_CPUID_MASK"] = "".join(f"{mask:x}," for mask in masks)
    pins = {
        "OPENSSL_ia32cap": f"~{masks[0] << 32:#x}:~{masks[1] | masks[2] << 32:#x}",
        "OPENBLAS_CORETYPE": next((core for flag, core in _OPENBLAS_CORES if flag in baseline), "Prescott"),
    }
    shown = set() if can_mask_cpuid() else absent.intersection(cpu_flags())
    lacking = next((n for n, (_, flags) in enumerate(_NUMPY_GROUPS) if flags & shown), len(_NUMPY_GROUPS))
    pins["NPY_DISABLE_CPU_FEATURES"] = " ".join(names for names, _ in _NUMPY_GROUPS[lacking:])
    return env | {name: value for name, value in pins.items() if name not in user_env}


def flags_in_use(baseline: Collection[str]) -> list[str]:
    """The processor features that a process started on this node may have come to depend on."""
    return sorted(baseline or cpu_flags())
