"""Writes src/towline/host/layouts/ from the C, which is the one source of what the two languages share.

After changing anything that SHARED names, run `make -C native` and then this. The compiler lays the structures out,
and this reads its debugging information.
"""

import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

from elftools.elf.elffile import ELFFile

ROOT = Path(__file__).resolve().parents[1]
OUTPUT = ROOT / "src/towline/host/layouts"

# By module and C file. `name` is a struct, `NAME` a constant, `FIRST...` all the constants of the enum that has FIRST,
# and `Class=FIRST` that enum as a class.
SHARED = {
    "image": {
        "shim.h": "node_page JOB_DIR_FD SHIM_KEEPS_LINK...",
        "image/syscall.h": "SHIM_MARK",
        "image/continuation.h": "report handover thread SIG_PARK RUN_DIR_FD MAX_EXCLUDED",
        "image/remote_process.h": "op OP_SHOW_FD...",
        "image/signals.c": "SENDER_IS_FIXED FIRST_STAND_IN",
        "image/clocks.c": "rank_clocks CLOCKS...",
        "image/owner.c": "swapped_ids",
        "image/pids.c": "id_pair id_window HOST_PID_BITS NOBODY",
        "launcher/launcher.c": "question answer DATA_BYTES OPEN_FILE WAIT...",
        "pages/chunks.c": "page open_chunk PAGE_BYTES KEY_BYTES MAX_SLOTS NOT_STORED WITH_SSE2...",
        "pages/regions.c": "output region",
    },
    "files": {
        "files/file_table.h": "file_table more_files new_times SLOTS... LOG_BYTES... SLOTS_PER_MARK FILTER_STEPS"
        " NO_TOKEN... USED... DOORBELL_OFF... STALE... CREATED... AFRESH SOUGHT... TIMED UNCHANGED UNLINKED_ID..."
        " WAS_OPENED... present_blocks STRETCHES...",
        "files/call.h": "request Kind=RING OUTSIDE_CONTENT... RANK_GIVEN_NO_FILE LOCK_EXCLUSIVE... KERNELS_OWN"
        " ONLY_ASKS_FOR_ROOM...",
        "files/data.h": "UNFETCHED_END_AT",
        "files/guard.c": "GUARDED",
        "files/mounts.h": "mounts_header mount MOUNTS_BYTES MOUNTED...",
        "files/staging.c": "staged",
    },
    "tcp": {
        "fabric/tcp/tcp.h": "tcp_request hosts_header slot_host FIRST_HOST_ADDRESS... SEND_BUFFER_BYTES"
        " LEAST_DIRECT_BYTES IPV4... IS_CLIENT",
    },
    "fabric": {
        "fabric/transport/node.h": "node mailbox record waits MAX_PLANES RINGS Phase=BEFORE_MPI",
        "fabric/transport/placement.h": "placement",
        "fabric/transport/parcels.c": "PARCEL_RING_BYTES COUNTER_BYTES FILLER SAVED_AS_PARCEL",
        "fabric/transport/network.h": "network_file packet port MAX_LINKS PORT_UNUSED... PORT_NAME_BYTES HALF_HAS_DIED",
    },
}
# Variables are made plain ones, since pyelftools cannot relocate those of a thread.
_COMPILE = ["cc", "-std=gnu11", "-D_GNU_SOURCE", "-D__thread=", "-w", "-I.", "-c", "-xc", "-"]
_COMPILE += ["-g", "-fno-eliminate-unused-debug-types"]
_BOOLEAN, _SIGNED = 2, 5  # of DW_AT_encoding
_AS_ITS_TYPE = ("typedef", "atomic_type", "const_type", "volatile_type", "enumeration_type")


def value(entry, name, default=None):
    found = entry.attributes.get(f"DW_AT_{name}")
    return default if found is None else found.value.decode() if isinstance(found.value, bytes) else found.value


def kind(entry) -> str:
    return entry.tag.removeprefix("DW_TAG_")


def type_of(entry):
    """A union counts as its first member."""
    found = entry.get_DIE_from_attribute("DW_AT_type")
    if kind(found) == "union_type":
        return type_of(next(found.iter_children()))
    return type_of(found) if kind(found) in _AS_ITS_TYPE else found


def name_of(member) -> str:
    return value(member, "name") or name_of(next(member.get_DIE_from_attribute("DW_AT_type").iter_children()))


def declarations(source: str, constants: list[str]) -> Iterator:
    """Each of `constants` is put into an enum of its own, since it may be a macro."""
    text = f'#include "{source}"\n' + "".join(f"enum {{ value_of_{name} = {name} }};\n" for name in constants)
    with tempfile.TemporaryDirectory() as scratch:
        subprocess.run([*_COMPILE, "-o", f"{scratch}/o"], input=text.encode(), cwd=ROOT / "native", check=True)
        with open(f"{scratch}/o", "rb") as file:
            yield from next(ELFFile(file).get_dwarf_info().iter_CUs()).get_top_DIE().iter_children()


class Module:
    def __init__(self) -> None:
        self._constants: list[str] = []
        self._classes: dict[str, str] = {}  # each after those that it holds

    def add(self, source: str, names: list[str]) -> None:
        constants = [name for name in names if name.isupper() and name.isidentifier()]
        structs, enums = {}, {}
        for entry in declarations(source, constants):
            if kind(entry) == "structure_type":
                structs[value(entry, "name")] = entry
            elif kind(entry) == "enumeration_type":
                members = {value(each, "name"): value(each, "const_value") for each in entry.iter_children()}
                enums |= dict.fromkeys(members, members)
        for name in names:
            title, _, first = name.removesuffix("...").rpartition("=")
            if name.islower():
                self._add_struct(structs[name])
                continue
            members = enums[f"value_of_{name}" if name in constants else first]
            lines = [f"{key.removeprefix('value_of_')} = {number}\n" for key, number in members.items()]
            if title:
                self._classes[title] = f"class {title}(enum.IntEnum):\n" + "".join(f"    {line}" for line in lines)
            else:
                self._constants += lines

    def _add_struct(self, entry) -> str:
        """All padding is written out, since ctypes knows nothing of `_Alignas`."""
        fields, end = [], 0
        for member in (each for each in entry.iter_children() if kind(each) == "member"):
            at, (ctype, size) = value(member, "data_member_location"), self._type_and_size(type_of(member))
            if bits := value(member, "bit_size"):
                at, ctype, size = end, f"ctypes.c_uint{bits}", bits // 8
            fields += [(f"_padding_{end}", f"ctypes.c_uint8 * {at - end}")] * (at > end) + [(name_of(member), ctype)]
            end = at + size
        fields += [(f"_padding_{end}", f"ctypes.c_uint8 * {(rest := value(entry, 'byte_size') - end)}")] * (rest > 0)
        title = value(entry, "name").title().replace("_", "")
        rows = "".join(f'        ("{name}", {ctype}),\n' for name, ctype in fields)
        self._classes[title] = f"class {title}(ctypes.Structure):\n    __slots__ = ()\n    _fields_ = [\n{rows}    ]\n"
        return title

    def _type_and_size(self, entry) -> tuple[str, int]:
        size = value(entry, "byte_size")
        if kind(entry) == "structure_type":
            return self._add_struct(entry), size
        if kind(entry) == "pointer_type":
            return "ctypes.c_uint64", 8
        if kind(entry) == "array_type":
            [bounds], (element, size) = entry.iter_children(), self._type_and_size(type_of(entry))
            count = value(bounds, "count", value(bounds, "upper_bound", -1) + 1)
            return f"{element} * {count}", size * count
        if value(entry, "encoding") == _BOOLEAN:
            return "ctypes.c_bool", size
        return f"ctypes.c_{'' if value(entry, 'encoding') == _SIGNED else 'u'}int{8 * size}", size

    def text(self) -> str:
        classes = list(self._classes.values())
        head = '"""Written by scripts/generate_layouts.py from native/, which explains each name. Do not edit."""\n\n'
        imports = "import ctypes\n" + "import enum\n" * any("enum.IntEnum" in each for each in classes)
        return "\n\n".join([f"{head}{imports}\n{''.join(self._constants)}", *classes])


def generate(name: str) -> str:
    module = Module()
    for source, names in SHARED[name].items():
        module.add(source, names.split())
    return module.text()


if __name__ == "__main__":
    for each in SHARED:
        (OUTPUT / f"{each}.py").write_text(generate(each))
