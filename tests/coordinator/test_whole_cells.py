"""What becomes of a job that turns out to share something, when no node holds its cells."""

import pytest
from msgspec.structs import replace

from tests.support.scene import Scene
from towline.coordinator.state.cells import make_cells_whole
from towline.protocol.jobs import Cells


@pytest.mark.parametrize("is_precaution", [False, True])
def test_only_a_need_for_whole_cells_fails_a_job_whose_cells_fit_no_nodes(is_precaution):
    scene = Scene()
    job = scene.submit(steps=5000)
    context = scene.find_leader(None).state.context
    spec = context.tables.specs[job]
    wide = replace(spec, programs=[replace(spec.programs[0], ranks=999)], cells=Cells(most_ranks=[999]))
    context.tables.specs.put(job, wide)
    remedy = make_cells_whole(context, context.tables.jobs[job], may_stay_split=is_precaution)
    assert remedy is None if is_precaution else "--ranks-per-cell" in remedy
    assert context.tables.specs[job].cells == Cells(most_ranks=[999], fit_no_nodes=is_precaution)
