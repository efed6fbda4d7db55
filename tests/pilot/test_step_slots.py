import pytest

from towline.batch.launchers.launcher_flags import Allocation, read_request
from towline.batch.launchers.slots import ID_LIMIT, choose_ids, choose_slots
from towline.protocol.queue_nodes import QueueNode
from towline.protocol.spawned import spawned_ids_of
from towline.protocol.steps import Step, numbers_in

THREE_NODES = [QueueNode(range(start, start + 4)) for start in (0, 4, 8)]


def request(line, nodes):
    slots = nodes[-1].slots.stop
    env = {b"SLURM_NTASKS": b"%d" % slots}
    return read_request([*line.split(), "a"], env, b"/", Allocation(slots, "mpich", nodes, len(nodes) > 1))


def step(first_id, *slots, launcher="srun"):
    asked = request(f"{launcher} -n {len(numbers_in(slots))}", THREE_NODES)
    return Step(number=9, name="it", first_id=first_id, slots=list(slots), cores=list(slots), request=asked)


def place(line, nodes=THREE_NODES, running=()):
    chosen = choose_slots(request(line, nodes), nodes, running)
    return chosen and (numbers_in(chosen.slots), chosen.has_own_cores)


def test_a_step_takes_free_slots_or_waits():
    running, nodes = [step(1, (2, 4))], [QueueNode(range(3)), QueueNode(range(3, 6))]
    assert place("srun -n3", nodes, running) == ([0, 1, 4], True)
    assert place("srun -n5", nodes, running) is None
    assert place("srun -n2 -r1", nodes, running) == ([4, 5], True)
    assert place("srun -n3 -r1", nodes, running) is None


def test_an_overlapping_step_prefers_idle_slots_and_keeps_none():
    assert place("mpiexec -n 2", [QueueNode(range(4))], [step(1, (0, 2))]) == ([2, 3], True)
    assert place("mpiexec -n 3", [QueueNode(range(2))]) == ([0, 1, 0], False)
    assert place("srun -n 2", [QueueNode(range(2))], [step(1, (0, 2), launcher="mpiexec")]) == ([0, 1], False)


def test_steps_share_out_cores_and_not_slots():
    threaded = [QueueNode(range(2), cores_per_slot=4)]
    assert place("srun", threaded) == ([0, 1], True)
    assert place("srun -n8", threaded) == ([0] * 4 + [1] * 4, False)
    assert place("srun -n2 -c2", [QueueNode(range(4))]) == ([0, 2], False)
    assert place("srun -n9", threaded) is None


@pytest.mark.parametrize(
    ("line", "nodes"),
    [  # as Slurm 22.05 and MPICH 5.0 place them
        ("srun -n5", "00112"),
        ("srun -N2 -n3", "001"),
        ("srun -N1-2 -n4", "0011"),
        ("srun -w rank-8 -N2 -n4", "0022"),
        ("srun -w rank-[4,8] -N1 -n1", "1"),
        ("srun -x rank-0 -N2 -n4", "1122"),
        ("srun -r1 -n2", "12"),
        ("srun --ntasks-per-node=1 -n5", "00112"),
        ("srun -m plane=2 -n7", "0011220"),
        ("srun -m block,Pack -n5", "00001"),
        ("srun -O -n14", "00000111112222"),
        ("srun -m arbitrary -w rank-8,rank-0,rank-8 -n3", "202"),
        ("mpiexec -ppn 2", "001122"),
        ("mpiexec -hosts rank-0,rank-4 -n 3", "010"),
        ("mpiexec -hosts rank-0:2,rank-4", "001"),
        ("mpiexec -ppn 2 -n 3 b : -n 2", "00112"),
    ],
)
def test_ranks_go_to_the_nodes_that_the_real_launcher_chooses(line, nodes):
    assert "".join(str(slot // 4) for slot in place(line)[0]) == nodes


def test_each_part_of_a_heterogeneous_step_takes_its_own_component():
    nodes = [QueueNode(range(2)), QueueNode(range(2, 6), 1), QueueNode(range(6, 8), 1)]
    assert place("srun -n1 b : -n2", nodes) == ([0, 2, 6], True)
    assert place("srun --het-group=1 -n1 b : --het-group=0 -n2", nodes) == ([2, 0, 1], True)
    assert place("srun --het-group=0,1 -n2", nodes) == ([0, 1, 2, 6], True)
    assert place("srun -n3", nodes) is None


def test_ids_go_round_and_avoid_those_in_use():
    others = [step(0, (0, 4)), step(10, (0, 4))]
    assert choose_ids(3, others, 1) == 4
    assert choose_ids(3, others, 8) == 14
    assert choose_ids(3, others, ID_LIMIT - 2) == 4
    assert choose_ids(ID_LIMIT - 10, others, 1) is None


def test_a_step_names_and_places_its_processes():
    it = step(100, (4, 6), (0, 1))
    assert it.ranks_by_node([[0, 1], [2, 3], [4, 5]]) == [[2], [], [0, 1]]
    spawned = it.id_of(spawned_ids_of(2)[5])
    assert [it.includes(each) for each in (99, 100, 102, 103, spawned)] == [False, True, True, False, True]
    assert it.name_of(spawned) == "spawned process 5 of rank 2 of it"
