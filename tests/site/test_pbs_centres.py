"""Answers of PBS at centres with routing queues or default arguments."""

from towline.protocol.providers import PbsConfig
from towline.site.providers import open_provider, pbs_limits, shell
from towline.site.providers.base import Site


def answering(monkeypatch, answers):
    async def run(command, *_):
        return shell.Finished(command[0], 0, answers.get(" ".join(command)) or answers[command[0]], "")

    monkeypatch.setattr(shell, "run", run)


async def test_a_routing_queue_has_the_limits_and_nodes_of_its_longest_destination(monkeypatch):
    node = "n\n     resources_available.ncpus = {}\n     queue = {}\n\n"
    answers = {
        "qstat -B -f": "Server: s\n    default_queue = main",
        "qstat -Q -f main": "Queue: main\n    route_destinations = short,far@other,mo\n\tre",
        "qstat -Q -f more": "Queue: more\n    route_destinations = main,long",
        "qstat -Q -f short": "Queue: short\n    resources_max.walltime = 01:00:00",
        "qstat -Q -f long": "Queue: long\n    resources_max.walltime = 12:00:00",
        "pbsnodes": node.format(8, "short") * 3 + node.format(128, "long") * 2,
    }
    answering(monkeypatch, answers)
    assert await pbs_limits.read_limits({}, None) == pbs_limits.Limits("main", 128, 2, 2, 43200, 10, 0, False)


async def test_a_pilot_whose_variables_spoil_the_json_is_still_listed(describe, monkeypatch):
    name = Site(home := describe(PbsConfig()), "here").queue_name("p")
    fields = [f"Job_Name = {name}", "resources_used.walltime = 00:00:07", "job_state = R", "Resource_List.nodect = 2"]
    fields += ["Resource_List.walltime = 01:00:00", "Variable_List = f=() {\n    job_state = F\n}"]
    answers = {"qselect": "7.s", "qstat -f 7.s": "\n    ".join(["Job Id: 7.s", *fields])}
    answering(monkeypatch, answers | {"qstat": f'{{"Jobs": {{"7.s": {{"Job_Name": "{name}", "f": "\\$"}}}}}}'})
    [pilot] = await open_provider(home, "here").poll()
    assert (pilot.id, pilot.state, pilot.nodes, pilot.ends_in_s) == ("p", "running", 2, 3593)
