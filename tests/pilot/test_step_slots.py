from towline.pilot.lead.slots import ID_LIMIT, choose_ids, choose_slots
from towline.protocol.spawned import spawned_ids_of
from towline.protocol.steps import Step, StepProgram, StepRequest


def request(ranks, **fields):
    return StepRequest(launcher="srun", programs=[StepProgram(ranks=ranks, argv=[], env={}, directory=b"")], **fields)


def step(first_id, *slots, **fields):
    ranks = sum(end - start for start, end in slots)
    return Step(number=9, name="it", first_id=first_id, slots=list(slots), request=request(ranks, **fields))


def test_a_step_takes_free_slots_or_waits():
    running = [step(1, (2, 4))]
    assert choose_slots(request(3), 6, running) == ([(0, 2), (4, 5)], True)
    assert choose_slots(request(5), 6, running) is None
    assert choose_slots(request(2, among=[(3, 6)]), 6, running) == ([(4, 6)], True)
    assert choose_slots(request(3, among=[(3, 6)]), 6, running) is None


def test_an_overlapping_step_prefers_idle_slots_and_keeps_none():
    assert choose_slots(request(2, overlaps=True), 4, [step(1, (0, 2))]) == ([(2, 4)], True)
    assert choose_slots(request(3, overlaps=True), 2, []) == ([(0, 1), (0, 2)], False)
    assert choose_slots(request(2), 2, [step(1, (0, 2), overlaps=True)]) == ([(0, 2)], False)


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
