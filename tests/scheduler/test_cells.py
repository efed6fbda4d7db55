"""Whole cells are never split, and other jobs are packed as if they had none."""

import random

import pytest

from tests.scheduler.test_program_sizes import nodes_of, placed, spec_of
from tests.support.scheduling import Bench, only
from towline.coordinator.state.cells import shape_of
from towline.protocol.cells import cells_of
from towline.protocol.jobs import Cells
from towline.scheduler import events
from towline.scheduler.instructions import PlaceJob


def with_cells(spec, *most_ranks, are_whole=True):
    spec.cells = Cells(most_ranks=list(most_ranks), are_whole=are_whole)
    return spec


def is_none_split(spec, shares):
    return all(any(set(cell.slots) <= set(share.ranks) for share in shares) for cell in cells_of(spec))


@pytest.mark.parametrize("seed", range(40))
def test_whole_cells_of_any_sizes_lie_on_one_node(seed):
    chance = random.Random(seed)
    sizes = [(chance.randint(1, 20), cores, chance.randint(1, 3)) for cores in (1, 2)[: chance.randint(1, 2)]]
    spec = with_cells(spec_of(*sizes), *(chance.randint(2, 4) for _ in sizes))
    assert is_none_split(spec, placed(Bench(a=nodes_of(chance.randint(8, 11), 30, 16)), spec))


def test_a_cell_that_no_node_holds_is_refused_unless_it_may_be_split():
    assert "a cell of 6 ranks" in placed(Bench(a=nodes_of(4, 9, 16)), with_cells(spec_of((12, 1, 1)), 6))
    assert "a cell of 4 ranks" in placed(Bench(a=nodes_of(4, 9, 16)), with_cells(spec_of((12, 1, 5)), 4))
    loose = with_cells(spec_of((12, 1, 1)), 6, are_whole=False)
    assert shape_of(loose) == shape_of(spec_of((12, 1, 1)))


def test_a_job_whose_cells_become_whole_is_placed_so_the_next_time():
    bench, spec = Bench(a=nodes_of(8, 4, 64)), with_cells(spec_of((6, 2, 1)), 3, are_whole=False)
    assert not is_none_split(spec, placed(bench, spec))
    resized = shape_of(with_cells(spec, 3))
    orders = bench.tell(events.JobStopping(job="1"), events.JobVacated(job="1", resized=resized)) + bench.wait(60)
    assert is_none_split(spec, only(PlaceJob, orders)[0].shares)
