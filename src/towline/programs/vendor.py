"""Whether a job is sure to compute the same bits on Intel's and on AMD's processors.

The architecture leaves some results to the vendor: the approximate reciprocals that -Ofast uses, and the x87's
transcendental functions. Libraries such as MKL also choose their code by the vendor's name. So the answer is yes only
for binaries whose every instruction can be read here, and that hold none of these.
"""

import functools
import re
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from elftools.common.exceptions import ELFError
from elftools.elf.constants import SH_FLAGS
from elftools.elf.elffile import ELFFile

from towline.host.fingerprint import fingerprint_of, version_of

MOST_CODE_BYTES = 16 << 20  # in one file. Decoding more would hold up a submission.

# The compilers' own libraries hold such code, but reach it only through the calls below.
_RUNTIME = re.compile(r"lib(gfortran|gcc_s|gomp|quadmath|stdc\+\+|mpi|mpich|mpifort|mpichfort|mpicxx|mpichcxx)\.so.*")
_TRANSCENDENTAL = r"a?(sin|cos|tan)h?|atan2|sincos|exp(2|10|m1)?|log(2|10|1p)?|pow|erfc?|[lt]?gamma|[jy][01n]"
_DOUBTFUL_CALL = re.compile(
    rf"(__)?c?({_TRANSCENDENTAL})(l|f64x)(_finite|_r)?|_gfortran_.*_[rc]10"  # long double, on the x87
    r"|_ZGV[bcde][NM]\d.*"  # glibc's vector functions, which use the reciprocals
    # These run code that is not checked here.
    r"|dlm?open|system|popen|f?exec[lv]\w*|posix_spawnp?|P?MPI_Comm_spawn\w*|p?mpi_comm_spawn\w*"
    r"|_gfortran_(system|execute_command_line)\w*"
    r"|__cpu_model|__cpu_indicator_init"
)
_DOUBTFUL_INSTRUCTION = re.compile(r"V?(RCP|RSQRT)\w*|F(SIN|COS|SINCOS|PTAN|PATAN|2XM1|YL2X|YL2XP1)|CPUID")


@dataclass(frozen=True)
class _Binary:
    """Equal by content, since each member's folder may have a link to the model, or a copy."""

    fingerprint: str
    path: Path = field(compare=False)


def suits_any_vendor(programs: Iterable[Path], libraries: Iterable[Path]) -> bool:
    """`programs` must be everything that the ranks run. For a script, which may run anything, the answer is no."""
    files = [*programs, *(path for path in libraries if not _RUNTIME.fullmatch(path.name))]
    binaries = [_Binary(fingerprint_of(path, version_of(path.stat())), path) for path in files]
    return bool(files) and all(check(each) for check in (_calls_are_sure, _code_is_sure) for each in binaries)


@functools.lru_cache(maxsize=4096)
def _calls_are_sure(binary: _Binary) -> bool:
    with binary.path.open("rb") as file:
        try:
            symbols: Any = ELFFile(file).get_section_by_name(".dynsym")
            return bool(symbols) and not any(_DOUBTFUL_CALL.fullmatch(each.name) for each in symbols.iter_symbols())
        except ELFError:
            return False


@functools.lru_cache(maxsize=4096)
def _code_is_sure(binary: _Binary) -> bool:
    from iced_x86 import Decoder, Mnemonic  # only here: it takes longer to import than most commands run

    doubtful = {number for name, number in vars(Mnemonic).items() if _DOUBTFUL_INSTRUCTION.fullmatch(name)}
    doubtful.add(Mnemonic.INVALID)  # data among the code, which may hide an instruction that follows it
    with binary.path.open("rb") as file:
        sections = [each for each in ELFFile(file).iter_sections() if each["sh_flags"] & SH_FLAGS.SHF_EXECINSTR]
        return sum(section.data_size for section in sections) <= MOST_CODE_BYTES and all(
            doubtful.isdisjoint(instruction.mnemonic for instruction in Decoder(64, section.data()))
            for section in sections
        )
