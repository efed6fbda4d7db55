"""Programs built with Open MPI and Intel MPI get the collectives that know the placement, with MPICH's bits."""

import random
import subprocess

import msgspec
import pytest

from tests.fabric.against_stock import lines_through_moves
from tests.fabric.test_collectives import MPICHS_OWN, lines_on_one_node
from tests.other_mpis.installations import FORTRAN_INTERFACES, MPIS, PROGRAMS
from tests.support.mesh import Mesh, spec_of
from towline.pilot.fabric import other_mpis
from towline.programs.elf import LibraryPath, examine
from towline.programs.mpi import open_mpi_parts
from towline.protocol.software import OPEN_MPI_COMPONENTS

RANDOM_CALLS = PROGRAMS.parents[1] / "fabric" / "programs" / "collectives.c"
ROUNDS = 16


@pytest.fixture
def built(tmp_path, monkeypatch):
    """Builds a program, and returns its job. There is no bundle here, so Open MPI's components get a directory."""

    def build(name, source, ranks, flags, *arguments, env=None):
        MPIS[name].build(source, tmp_path / name, *flags)
        if name != "intel":
            (components := tmp_path / "components").mkdir(exist_ok=True)
            for link, target in open_mpi_parts(examine(tmp_path / name / "model", LibraryPath()))[0].links.items():
                if not (path := components / link.removeprefix(f"{OPEN_MPI_COMPONENTS}/")).exists():
                    path.symlink_to(target)
            monkeypatch.setitem(other_mpis._PARAMETERS, "mca_base_component_path", str(components))
        return msgspec.structs.replace(spec_of(ranks, tmp_path / name / "model", *arguments, env=env), mpi=name)

    return build


@pytest.mark.parametrize(("ranks", "options"), [(5, []), (3, ["threads"])], ids=str)
@pytest.mark.parametrize("name", ["openmpi4", "openmpi5"])
async def test_bits_are_mpichs_through_moves(tmp_path, built, name, ranks, options):
    flags = ["-DSAME_UNDER_ANY_MPI", "-pthread", "-lm"]
    subprocess.run(["mpicc.mpich", "-O1", RANDOM_CALLS, *flags, "-o", tmp_path / "mpich"], check=True)
    expected = await lines_on_one_node(tmp_path, spec_of(ranks, tmp_path / "mpich", ROUNDS, *options, env=MPICHS_OWN))
    spec = built(name, RANDOM_CALLS, ranks, flags, ROUNDS, *options)
    lines, moves = await lines_through_moves(tmp_path, spec, random.Random(ranks), ROUNDS // 8)
    assert len(expected) == ROUNDS
    assert lines == expected
    assert moves


async def bytes_sent_across(tmp_path, spec):
    async with Mesh(tmp_path, spec, [("a", [0]), ("b", [1, 2, 3, 4, 5])]) as mesh:
        assert await mesh.finish() == ["right\n"] * 6
        return mesh.fabrics[0].profile().cross_site_bytes


@pytest.mark.parametrize(("name", "interface"), FORTRAN_INTERFACES)
async def test_fortrans_broadcasts_and_sums_cross_between_sites_once(tmp_path, built, name, interface):
    spec = built(name, "crossings.F90", 6, [f"-DAPI={interface}"])
    assert 200 <= await bytes_sent_across(tmp_path, spec) / 8000 < 220


async def test_open_mpis_own_algorithms_can_be_chosen(tmp_path, built):
    spec = built("openmpi4", "crossings.F90", 6, ["-DAPI=90"], env={"OMPI_MCA_coll_tuned_use_dynamic_rules": "0"})
    assert await bytes_sent_across(tmp_path, spec) / 8000 > 300
