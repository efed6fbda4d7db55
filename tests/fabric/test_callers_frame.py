"""A wrapper passes on more words than its caller gave, and must not write those back."""

from tests.support.mesh import Mesh, spec_of


async def test_an_mpi_call_writes_nothing_to_its_callers_frame(tmp_path, programs):
    async with Mesh(tmp_path, spec_of(1, programs / "callers_frame"), [("a", [0])]) as mesh:
        assert await mesh.finish() == ["0\n"]
