"""What Python shares with the C is generated from it, and stays where restored processes expect it."""

import ctypes
import runpy
from pathlib import Path

import pytest

from towline.host.layouts import fabric, files, image, packer
from towline.pilot.process import layout
from towline.protocol import software
from towline.protocol.looks import Use
from towline.store.paged import names
from towline.store.tree import SOUGHT_NAME_BYTES

GENERATOR = Path(__file__).parents[2] / "scripts" / "generate_layouts.py"
# As the C of commit eda2cb8 has them: a late field of each structure, and where that lies.
RELEASED = [
    (image.NodePage, "level", 8),
    (image.Report, "excluded", 8288),
    (image.Handover, "restorer_length", 56),
    (image.Op, "wants_reply", 56),
    (image.RankClocks, "vdso_part_bytes", 80),
    (image.Page, "keeps_zeros", 52),
    (files.Request, "detail", 32),
    (files.Record, "slot", 40),
    (files.Entry, "unstamped", 120),
    (files.Attributes, "readers", 60),
    (files.Mount, "real_bytes", 16),
    (files.FileTable, "entries", 12288 + (8 << 14) + (8 << 20)),
    (files.FileTable, "path_facts", 12288 + (8 << 14) + (200 << 20) + 4096 + (1 << 16)),
    (fabric.Node, "mailbox_of", 8 * 48),
    (fabric.Mailbox, "highest_calls", 8 * 21),
    (fabric.Mailbox, "peers", 8 * (32 + 32 * 13)),
    (fabric.Record, "bytes", 16),
]


@pytest.mark.parametrize("module", [fabric, files, image], ids=lambda module: Path(module.__file__).stem)
def test_the_generated_module_is_what_the_c_gives(module):
    path = Path(module.__file__)
    assert path.read_text() == runpy.run_path(GENERATOR)["generate"](path.stem), f"run {GENERATOR}"


@pytest.mark.parametrize(("structure", "field", "offset"), RELEASED)
def test_a_field_lies_where_a_restored_process_looks_for_it(structure, field, offset):
    assert getattr(structure, field).offset == offset


def test_the_names_of_stored_formats_agree_with_the_c():
    assert f"/proc/self/fd/{image.RUN_DIR_FD}" == software.RUN_PATH
    assert f"/dev/fd/{image.JOB_DIR_FD}" == software.JOB_PATH == names.SHOWN_ROOT.decode()
    assert (Use.KEEP_LINK, Use.READ) == (image.SHIM_KEEPS_LINK, image.SHIM_READS)
    assert (names.ROOT, names.UNLINKED) == (files.ROOT_ID, files.UNLINKED_ID)
    assert files.Sought.name.size == SOUGHT_NAME_BYTES + 1
    assert image.Handover.vdso.size == 8 * len(layout.VDSO_CALLS)


def test_a_packer_puts_each_field_where_ctypes_does():
    staged = files.Staged(files.Laid(size=-2, nameless=True), number=2**63)
    assert packer(files.Staged, "laid.size laid.nameless number").pack(-2, True, 2**63) == bytes(staged)
    op = image.Op(arg=(ctypes.c_int64 * 6)(*range(6)))
    assert packer(image.Op, "arg", whole=False).pack(*range(6)) == bytes(op)[:56]
    with pytest.raises(ValueError, match="number comes earlier in Op"):
        packer(image.Op, "arg number")
