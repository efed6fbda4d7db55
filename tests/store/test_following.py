"""What a job gets from those that it follows: each one's own change, once and in order."""

import random

import pytest
from msgspec.structs import replace

from tests.store.followed_jobs import Queue
from tests.support.job_graphs import TABLE, Inode, clock, draw_graph, expected, seeds
from towline.chains import tree_history
from towline.chains.tree_join import Join, Output
from towline.protocol.base import Refusal
from towline.store.tree import encode_tree
from towline.store.tree_namespace import Namespace


@pytest.fixture
def queue():
    return Queue()


@pytest.fixture
def short_memory(monkeypatch):
    monkeypatch.setattr(tree_history, "SPARE_WRITES", -(10**6))


def test_each_job_of_a_random_graph_sees_what_one_directory_would_show_it():
    for seed in (*seeds(600), 1230, 1597, 3560, 4085):  # in these, rows come back out of order
        queue, graph = Queue(), draw_graph(seed, 9)
        for number, job in enumerate(graph):
            for each in job.returns:
                queue.bring_back(queue.jobs[each], *graph[each].changes)
            queue.directory.apply(job.edits)
            ended = queue.submit(*job.changes, after=[queue.jobs[each] for each in job.parents])
            assert ended.saw.shown() == expected(graph, job.ancestors, number), (seed, number)
        assert not queue.comparisons, seed


def test_so_it_does_if_the_user_copies_back_rewrites_or_adds_to_a_file_of_unfetched_legs():
    for seed in seeds(300):
        queue, draw, rows = Queue(), random.Random(seed), ["first"]
        for number in range(draw.randint(1, 4)):
            rows.append(draw.choice(["row", f"row{number}"]))
            queue.submit(("append", TABLE, rows[-1]), after=queue.jobs[-1:])
        copied = draw.randint(0, len(rows))  # with none, the file is begun afresh
        users = rows[:copied] + ["mine"] * (not copied or draw.random() < 0.5)
        queue.directory.rewrite(TABLE, "\n".join(users))
        if later := ["later"] * (draw.random() < 0.5):
            queue.submit(("append", TABLE, "later"), submitter=queue.jobs[-1])
        assert queue.submit(after=queue.jobs[-1:]).read(TABLE) == users + rows[copied:] * bool(copied) + later, seed


def test_a_file_that_the_user_has_touched_gets_the_rows_of_each_job_that_is_named(queue):
    one = queue.submit(("append", TABLE, "one"))
    two = queue.submit(("append", TABLE, "two"), after=[one])
    queue.directory.rewrite(TABLE, "first")
    assert queue.submit(after=[one, two]).read(TABLE) == ["first", "one", "two"]


def test_a_copy_stands_for_only_one_of_two_equal_rows(queue):
    jobs = [queue.submit(("append", TABLE, "row")) for _ in range(2)]
    queue.directory.rewrite(TABLE, "first\nrow")
    assert queue.submit(after=jobs).read(TABLE) == ["first", "row", "row"]


@pytest.mark.parametrize("changes", [["chmod"], ["chmod", "append"], ["chmod", "rewrite"]])
def test_a_mode_that_the_user_has_set_since_stays(queue, changes):
    one = queue.submit(*((how, "d/a", "job") for how in changes))
    queue.directory["d/a"].mode = 0o600
    last = queue.submit(after=[one])
    assert (last.saw["d/a"].mode, last.saw["d/a"].data) == (0o600, queue.plain_of(one.result)["d/a"].data)


def test_an_edit_that_the_writer_did_not_have_is_not_lost_in_silence(queue):
    first = queue.submit()
    queue.directory.apply([("rewrite", "d/a", "edited"), ("rewrite", "d/b", "first")])
    touched, edited = (queue.submit(("rewrite", path, "job"), submitter=first) for path in ("d/b", "d/a"))
    assert queue.submit(after=[touched]).read("d/b") == ["job"]
    with pytest.raises(Refusal, match=r"job 3 has changed d/a.*your edit"):
        queue.submit(after=[edited])


def test_a_first_try_that_was_fetched_before_the_rerun_gives_way_to_it(queue):
    start, first = queue.plain_of(queue.submit().inputs), queue.submit(bad := ("append", TABLE, "NaN"))
    queue.bring_back(first, bad)
    fetched, queue.directory = queue.directory, start
    again = queue.submit(("append", TABLE, "good"), earlier_tries=[first.run.job])
    queue.directory = fetched
    assert queue.submit(after=[again]).read(TABLE) == ["first", "good"]


@pytest.mark.parametrize(("apart", "taken"), [([], ["out.1", "out.2"]), ([1], ["out.2"])])
def test_a_member_does_not_give_the_files_of_one_that_has_its_own_folder(queue, apart, taken):
    two = queue.submit(("replace", "out.2", "2"), after=[queue.submit(("replace", "out.1", "1"))])
    join = Join(queue.submit().inputs)
    join.add("job 2", Output(Namespace(two.result), two.inputs), "out.*", "m", apart.__contains__)
    assert [path[2:] for path in sorted(queue.plain_of(join.tree())) if path.startswith("m/")] == taken


def test_so_does_each_job_that_another_has_submitted():
    for seed in seeds(400):
        queue, graph = Queue(), draw_graph(seed, 9, has_user=False)
        for number, job in enumerate(graph):
            submitter, *others = [queue.jobs[each] for each in job.parents] or [None]
            ended = queue.submit(*job.changes, submitter=submitter, after=others)
            assert ended.saw.shown() == expected(graph, job.ancestors), (seed, number)


def test_a_history_that_is_forgotten_may_refuse_a_job_but_never_misleads_one(short_memory):
    refused, tried = 0, seeds(400)
    for seed in tried:
        queue, graph, draw = Queue(), draw_graph(seed, 9, has_user=False), random.Random(seed)
        try:
            for number, job in enumerate(graph):
                after = [queue.jobs[each] for each in job.parents]
                submitter = after.pop() if after and draw.random() < 0.7 else None
                ended = queue.submit(*job.changes, submitter=submitter, after=after)
                assert ended.saw.shown() == expected(graph, job.ancestors), (seed, number)
        except Refusal:
            refused += 1
    assert refused < len(tried) / 4


@pytest.mark.parametrize("other", ["rewrite", "remove", "symlink", "folder"])
def test_unordered_jobs_that_leave_different_versions_are_both_named(queue, other):
    one, two = queue.submit(("rewrite", "d/a", "one")), queue.submit((other, "d/a", "two"))
    with pytest.raises(Refusal, match="job 1 and job 2 each give it a different d/a"):
        queue.submit(after=[one, two])


def test_equal_versions_logs_and_caches_are_no_clash(queue):
    def changes(word):
        return ("rewrite", "d/a", "same"), ("replace", "log", word), ("folder", "__pycache__", word)

    one, two = (queue.submit(*changes(word), logs=[b"/run/log"]) for word in ("one", "two"))
    last = queue.submit(after=[two, one])
    assert [last.read(path) for path in ("d/a", "log", "__pycache__/x")] == [["same"], ["two"], ["two"]]


def test_a_clash_with_a_side_job_keeps_the_submitters_version_and_takes_the_rest(queue):
    first = queue.submit()
    side = queue.submit(("rewrite", "d/a", "side"), ("append", TABLE, "side"), submitter=first)
    leg = queue.submit(("rewrite", "d/a", "leg"), submitter=first)
    last = queue.submit(submitter=leg, beside=[side])
    assert (last.read("d/a"), last.read(TABLE)) == (["leg"], ["first", "side"])


def test_a_mode_and_an_unordered_change_of_content_both_arrive(queue):
    one, two = queue.submit(("chmod", "d/a", "")), queue.submit(("rewrite", "d/a", "new"))
    for order in ([one, two], [two, one]):
        last = queue.submit(after=order)
        assert (last.read("d/a"), last.saw["d/a"].mode) == (["new"], 0o750)


def test_what_the_user_has_written_since_stays_and_gets_later_lines(queue):
    one = queue.submit(("rewrite", "d/a", "job"), ("remove", "d/b", ""), ("chmod", TABLE, ""))
    queue.directory.apply([("replace", path, "user") for path in ("d/a", "d/b", TABLE)])
    two = queue.submit(("append", "d/a", "later"), submitter=one)
    last = queue.submit(after=[two])
    assert [last.read(path) for path in ("d/a", "d/b", TABLE)] == [["user", "later"], ["user"], ["user"]]
    assert last.saw[TABLE].mode == 0o750


def test_an_old_file_that_was_moved_into_place_needs_a_fetch_first(queue):
    queue.directory.replace("saved", "saved")
    one = queue.submit(change := ("rewrite", "d/a", "spoilt"))
    saved = queue.directory["d/a"] = queue.directory.pop("saved")
    with pytest.raises(Refusal, match=r"job 1 has changed d/a.*Fetch job 1"):
        queue.submit(after=[one])
    queue.directory.replace("d/a", "")
    queue.bring_back(one, change)
    queue.directory["d/a"] = saved
    assert queue.submit(after=[one]).read("d/a") == ["saved"]


def test_removals_that_a_plain_fetch_left_undone_are_made_up_for(queue):
    one = queue.submit(("remove", "d/a", ""), ("remove", "d/c", ""), row := ("append", TABLE, "row"))
    queue.bring_back(one, row, level="without_removals")
    last = queue.submit(after=[one])
    assert [last.read(path) for path in ("d/a", "d/c", TABLE)] == [None, None, ["first", "row"]]


def test_without_receipts_lines_come_once_or_the_job_is_refused(queue):
    one, two = (queue.submit(("append", TABLE, word), ("append", TABLE, "more")) for word in ("one", "two"))
    queue.bring_back(one, ("append", TABLE, "one"), level="unknown")
    assert queue.submit(after=[one]).read(TABLE) == ["first", "one", "more"]
    queue.bring_back(two, ("append", TABLE, "two"), level="unknown")
    with pytest.raises(Refusal, match="job 2 has changed d/table"):
        queue.submit(after=[two])


def test_a_folder_goes_only_once_it_is_empty(queue):
    removes, replaces, fills = (queue.submit((how, "d/c", "1")) for how in ("remove", "symlink", "fill"))
    for order in ([removes, fills], [fills, removes]):
        last = queue.submit(after=order)
        assert (last.read("d/c/x"), last.read("d/c/n1")) == (None, ["1"])
    with pytest.raises(Refusal, match="job 2 has replaced the folder d/c, which also holds n1"):
        queue.submit(after=[fills, replaces])


def test_a_reruns_files_take_the_place_of_the_first_trys(queue):
    first = queue.submit(row := ("append", TABLE, "row"), ("rewrite", "d/a", "half"))
    again = queue.submit(row, ("rewrite", "d/a", "whole"), earlier_tries=[1])
    last = queue.submit(after=[first, again])
    assert (last.read(TABLE), last.read("d/a")) == (["first", "row"], ["whole"])
    queue.bring_back(first, row)
    assert queue.submit(after=[again]).read(TABLE) == ["first", "row"]


def test_a_written_folder_passes_through_a_job_that_does_not_carry_it(queue):
    queue.directory |= {"/scratch": Inode("d"), "/scratch/day": Inode("f", b"0\n")}
    one = queue.submit(("append", "/scratch/day", "30"), written=[b"/scratch"])
    two = queue.submit(after=[one])
    assert two.read("/scratch/day") is None
    assert queue.submit(after=[two], written=[b"/scratch"]).read("/scratch/day") == ["0", "30"]


def test_a_drop_after_delivery_is_no_write_and_its_addresses_are_passed_on(queue):
    first = queue.submit(("replace", "kept", "1"), ("replace", "changed", "1"))
    drops, writes = queue.submit(after=[first]), queue.submit(("rewrite", "changed", "2"), after=[first])
    queue.chunks[address := "f" * 64] = b"1\n"
    for entry in drops.result.entries:
        if entry.path in (b"kept", b"changed"):
            entry.extents = [replace(each, chunk=address) for each in entry.extents]
    last = queue.submit(after=[drops, writes])
    assert (last.read("changed"), last.saw["kept"].extents[0].chunk, queue.comparisons) == (["2"], address, 0)


def test_files_that_are_taken_by_a_pattern_undo_no_change_of_a_job_that_is_followed(queue):
    followed = queue.submit(("remove", "d/a", ""), ("rewrite", "d/b", "new"))
    other = queue.submit(("replace", "taken", "yes"))
    join = Join(merged := queue.submit(after=[followed]).inputs)
    join.add("job 2", Output(Namespace(other.result), other.inputs), "*", ".")
    plain = queue.plain_of(tree := join.tree())
    assert ("d/a" in plain, plain["d/b"].data, plain["taken"].data) == (False, b"new\n", b"yes\n")
    assert (tree.history, tree.had, tree.supplied) == (merged.history, [1], tree.given)


def chain_of(queue, legs, files):
    """Each leg adds a row, and replaces the files of the one before by others."""
    for leg in range(legs):
        changes = [(how, f"r{n}-{leg + up}", "x") for n in range(files) for how, up in (("remove", 0), ("replace", 1))]
        queue.submit(*changes, ("append", TABLE, str(leg)), submitter=queue.jobs[-1] if leg else None)
    return queue.jobs


def test_a_late_legs_inputs_are_at_most_twice_as_large_as_an_early_ones(queue, monkeypatch):
    monkeypatch.setattr(tree_history, "SPARE_WRITES", 0)
    legs = chain_of(queue, 60, 100)
    assert len(encode_tree(legs[-1].inputs)) <= 2 * len(encode_tree(legs[1].inputs))
    assert legs[-1].read(TABLE) == ["first", *map(str, range(59))]


def test_only_a_merge_that_needs_a_forgotten_removal_is_refused(queue, short_memory):
    queue.directory.replace("notes", "mine")
    notes = queue.directory.pop("notes")
    first, *_, last = chain_of(queue, 8, 1)
    queue.directory["notes"] = notes
    assert queue.submit(after=[last]).read("notes") == ["mine"]
    queue.bring_back(first, ("replace", "r0-1", "x"), ("append", TABLE, "0"))
    with pytest.raises(Refusal, match="has removed r0-1"):
        queue.submit(after=[last])
    queue.directory["r0-1"].mtime_ns = next(clock)
    assert queue.submit(after=[last]).read(TABLE) == ["first", *map(str, range(8))]


@pytest.mark.parametrize("kind", ["after", "beside"])
def test_a_reruns_lines_take_the_place_of_the_first_trys_among_those_of_others(queue, kind):
    first = queue.submit(("append", TABLE, "NaN"))
    leg = queue.submit(("append", TABLE, "leg"), after=[first])
    again = queue.submit(("append", TABLE, "good"), earlier_tries=[first.run.job])
    assert queue.submit(submitter=leg, **{kind: [again]}).read(TABLE) == ["first", "leg", "good"]


@pytest.mark.parametrize("is_passed_on", [False, True])
def test_of_two_side_jobs_versions_the_later_stays(queue, is_passed_on):
    leg = queue.submit()
    quick, full = (queue.submit(("rewrite", "d/a", text), submitter=leg) for text in ("quick", "full"))
    leg = queue.submit(submitter=leg, beside=[quick] * is_passed_on)
    assert queue.submit(submitter=leg, beside=[quick, full]).read("d/a") == ["full"]


def test_a_first_try_that_has_not_written_a_file_does_not_make_its_reruns_lines_clash(queue):
    first, other = queue.submit(), queue.submit(("append", TABLE, "other"))
    again = queue.submit(("append", TABLE, "good"), earlier_tries=[first.run.job])
    assert queue.submit(after=[first, other, again]).read(TABLE) == ["first", "other", "good"]


def test_a_branch_does_not_replace_a_parent_that_is_followed_too(queue):
    parent = queue.submit(("append", TABLE, "control"))
    branch = queue.submit(("append", TABLE, "perturbed"), earlier_tries=[1], parents=[1])
    assert queue.submit(after=[parent, branch]).read(TABLE) == ["first", "control", "perturbed"]


@pytest.mark.parametrize("text", [b"", b"note\n"])
def test_a_table_that_began_empty_loses_no_row_in_silence(queue, text):
    def write(data):
        queue.directory.rewrite(TABLE, "")
        queue.directory[TABLE].data = data

    write(b"")
    one = queue.submit(("append", TABLE, "row"))
    write(text)
    if text:
        with pytest.raises(Refusal, match="only added to"):
            queue.submit(after=[one])
    else:
        assert queue.submit(after=[one]).read(TABLE) == ["row"]


def rerun_after_fetch(queue, *first_changes):
    start = queue.plain_of(queue.submit().inputs)
    first, other = queue.submit(*first_changes), queue.submit(row := ("append", TABLE, "other"))
    queue.bring_back(first, *first_changes), queue.bring_back(other, row)
    fetched, queue.directory = queue.directory, start
    again = queue.submit(("append", TABLE, "good"), ("append", "d/a", "good"), earlier_tries=[first.run.job])
    queue.directory, again.run.received = fetched, first.run.received
    return again


def test_fetched_rows_stay_beside_a_reruns_if_its_first_try_wrote_none(queue):
    last = queue.submit(after=[rerun_after_fetch(queue, ("append", "d/a", "NaN"))])
    assert (last.read(TABLE), last.read("d/a")) == (["first", "other", "good"], ["first", "good"])


@pytest.mark.parametrize("is_unfetched", [True, False])
def test_a_rerun_is_in_doubt_only_for_its_own_fetch_or_where_its_first_try_wrote(queue, is_unfetched):
    again = rerun_after_fetch(queue, ("append", "d/a", "NaN"))
    queue.received.unknown = spans = [(again.run.job, again.run.job)]
    queue.received.only_as_tries = spans * is_unfetched
    if is_unfetched:
        assert queue.submit(after=[again]).read(TABLE) == ["first", "other", "good"]
    else:
        with pytest.raises(Refusal, match="which of those lines"):
            queue.submit(after=[again])


@pytest.mark.parametrize("row", ["lost", "mended"])
def test_rows_of_a_lost_run_are_not_kept_beside_those_of_the_run_that_counts(queue, row):
    job = queue.submit(("append", TABLE, row), ("rewrite", "d/a", "mended"))
    queue.directory.apply([("append", TABLE, "lost"), ("rewrite", "d/a", "lost")])
    queue.received.unknown = queue.received.lost_runs = [(1, 1)]
    for entry in job.result.entries:  # it runs again only after the follower's submission
        entry.mtime_ns += 10**6 * (entry.path in (TABLE.encode(), b"d/a"))
    job.run.ended_ns += 10**6
    if row == "lost":
        last = queue.submit(after=[job])
        assert (last.read(TABLE), last.read("d/a")) == (["first", "lost"], ["mended"])
    else:
        with pytest.raises(Refusal, match="which of those lines"):
            queue.submit(after=[job])


def test_fetched_rows_among_those_of_a_first_try_are_not_dropped_in_silence(queue):
    with pytest.raises(Refusal, match="those of its earlier try"):
        queue.submit(after=[rerun_after_fetch(queue, ("append", TABLE, "NaN"))])


@pytest.mark.parametrize("is_passed_on", [False, True])
def test_a_late_side_job_does_not_undo_a_later_leg(queue, is_passed_on):
    one = queue.submit(("rewrite", "d/a", "raw1"))
    two = queue.submit(("rewrite", "d/a", "raw2"), submitter=one)
    quick = queue.submit(("rewrite", "d/a", "packed2"), submitter=two)
    slow = queue.submit(("rewrite", "d/a", "packed1"), submitter=one)
    three = queue.submit(submitter=two, beside=[quick] * is_passed_on)
    assert queue.submit(submitter=three, beside=[quick, slow]).read("d/a") == ["packed2"]


@pytest.mark.parametrize("is_edited", [False, True])
def test_a_fetched_first_trys_file_gives_way_to_the_reruns_next_leg(queue, is_edited):
    start, first = queue.plain_of(queue.submit().inputs), queue.submit(bad := ("rewrite", "d/a", "half"))
    queue.bring_back(first, bad)
    if is_edited:
        queue.directory.rewrite("d/a", "the user's")
    fetched, queue.directory = queue.directory, start
    again = queue.submit(("rewrite", "d/a", "one"), earlier_tries=[first.run.job])
    leg = queue.submit(("rewrite", "d/a", "two"), submitter=again)
    queue.directory = fetched
    if is_edited:
        with pytest.raises(Refusal, match="nothing shows"):
            queue.submit(after=[leg])
    else:
        assert queue.submit(after=[leg]).read("d/a") == ["two"]
