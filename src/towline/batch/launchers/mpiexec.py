"""`mpiexec` and `mpirun`. Where the MPIs' own launchers differ, it follows that of the job's MPI."""

import itertools
import os
import re
import shlex
import signal
from collections import Counter
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field

from towline.batch.launchers.mpiexec_flags import flags_of
from towline.batch.launchers.mpiexec_variables import REFUSED_VARIABLES, defaults_of
from towline.batch.launchers.options import (
    MOST_RANKS,
    Allocation,
    CannotHonour,
    Flag,
    Given,
    Options,
    UnknownFlag,
    enter,
    pattern_of,
    refuse_variables,
    split_at_colons,
    take_value,
    unknown,
)
from towline.protocol.jobs import Mpi
from towline.protocol.steps import Layout, Span, StepProgram, StepRequest

_OWN_COLLECTIVES = re.compile(r"tuned|basic|libnbc|^[^^]*(han|adapt)")  # they choose the order in which sums are made
_TIMEOUT_STATUS = {"mpich": 255, "intel": 1, "openmpi4": 110, "openmpi5": 241}
_OF_ONE_PROGRAM = ("ranks", "hosts", "directory", "path")
_HYDRAS_FIELDS: dict[str, str | bytes] = {"r": b"%(rank)d", "p": b"%(node)d", "h": b"%(host)s", "g": "0", "%": "%"}


@dataclass
class Part:
    """What stands between two colons."""

    options: Options = field(default_factory=Options)
    env: dict[str, str] = field(default_factory=dict)
    global_env: dict[str, str] = field(default_factory=dict)
    command: list[str] = field(default_factory=list)


def read(request: StepRequest, words: list[str], env: Mapping[str, str], directory: bytes, job: Allocation) -> None:
    is_open_mpi = job.mpi.startswith("openmpi")
    parts = list(_parts(split_at_colons(words), flags_of(request.launcher, job.mpi), job))
    common, variables = Options(), _listed_variables(env) if is_open_mpi else {}
    for part in parts:
        common.update({option: given for option, given in part.options.items() if _is_for_all(option, given)})
        variables |= part.global_env | _listed_variables(part.global_env)
    flags = Options({option: given for part in parts for option, given in part.options.items()})
    parameters = {name: value for name, value in variables.items() if "_MCA_" in name}
    refuse_variables(REFUSED_VARIABLES, {**env, **variables})
    common = Options(defaults_of(request.launcher, job, {**env, **parameters}, flags) | common)
    variables |= parts[0].env if job.mpi == "openmpi5" else {}
    if job.mpi == "intel" and "directory" in parts[0].options:
        common.setdefault("every directory", parts[0].options["directory"])
    parts = [part for part in parts if "config file" not in part.options]
    if not (parts and all(part.command for part in parts)):
        raise CannotHonour("was given no program")
    if len(parts) > 1 and not all("ranks" in part.options for part in parts):
        raise CannotHonour("needs -n for each of several programs")
    first_rank = 0
    for part in parts:
        options = Options(common | part.options)
        request.layouts.append(layout := _layout(options, first_rank * ("hosts" not in part.options), job))
        request.programs.append(_program(options, part.command, layout.ranks, env, variables | part.env, directory))
        first_rank = Given("all ranks together", str(first_rank + layout.ranks)).number()
    _read_common(request, common, job.mpi)


def _is_for_all(option: str, given: Given) -> bool:
    return option not in _OF_ONE_PROGRAM or given.flag.lstrip("-") in ("hosts", "hostlist", "gpath")


def _listed_variables(env: Mapping[str, str]) -> dict[str, str]:
    separator = env.get("OMPI_MCA_mca_base_env_list_delimiter") or ";"
    entries = (each.partition("=") for each in env.get("OMPI_MCA_mca_base_env_list", "").split(separator))
    return {name: value for name, equals, value in entries if equals}


def _parts(lists: list[list[str]], flags: Mapping[str, Flag], job: Allocation) -> Iterator[Part]:
    for part in [take_part(words, flags) for words in lists]:
        yield part
        if path := part.options.text("config file"):
            if part.command:
                raise CannotHonour(f"takes its programs from {path}, and was also given {part.command[0]}")
            try:
                lines = [each for line in job.lines_of(path) for each in split_at_colons(shlex.split(line, True))]
            except ValueError as error:
                raise CannotHonour(f"cannot read {path}: {error}") from None
            yield from _parts(lines, {name: flag for name, flag in flags.items() if flag.option != "config file"}, job)


def take_part(words: list[str], flags: Mapping[str, Flag]) -> Part:
    """Leaves the command in `words`."""
    part = Part(command=words)
    while words and words[0].startswith("-") and (word := words.pop(0)) != "--":
        name, equals, text = word.partition("=")
        if joined := re.fullmatch(r"(-[nNdjS]|-np)(\d+)", word):
            name, equals, text = joined[1], "=", joined[2]
        if not (flag := flags.get(name.lstrip("-"))):
            raise unknown(name)
        if flag.values and not equals:
            text = take_value(name, words)
        if flag.values == 2 and "=" not in text:
            text += f"={take_value(name, words)}"
        _note(part, flag.option, Given(name, text))
    return part


def _note(part: Part, option: str, given: Given) -> None:
    name, equals, value = given.text.partition("=")
    if option == "parameter" and name == "coll" and _OWN_COLLECTIVES.search(value):
        raise UnknownFlag(f"cannot take {given.flag} coll {value}, since it chooses those components itself. Remove it")
    prefix = {"global variable": "", "parameter": "OMPI_MCA_", "runtime's parameter": "PRTE_MCA_"}.get(option)
    part.options[option] = given
    if (prefix is not None or option == "variable") and name and equals:  # one without a value is passed on anyway
        (part.env if prefix is None else part.global_env)[(prefix or "") + name] = value


def _layout(options: Options, first_rank: int, job: Allocation) -> Layout:
    """The programs of a step go round the same hosts, so this one begins at the place of its `first_rank`."""
    first_node = int("not the first" in options and job.has_asked_for_nodes and len(job.nodes) > 1)
    ranks, per_node = options.number("ranks"), options.number("per node") or int("one per node" in options)
    if mapping := re.match(r"ppr:(\w*):node", options.text("mapping"), re.IGNORECASE):
        per_node = Given("--map-by ppr", mapping[1]).number()
    by_hardware = options.get("mapping" if re.search(r"(?i)ppr:|pe=|file", options.text("mapping")) else "hardware")
    by_hardware = by_hardware or options.get("cores")
    if by_hardware and not (ranks or per_node):
        raise CannotHonour(f"needs -n beside {by_hardware.flag}, since a job's nodes have no fixed hardware")
    hosts = _hosts(options, job, has_count=bool(ranks or per_node))
    if not (ranks or per_node or hosts):
        job.require_node_size()
    if not job.has_asked_for_nodes and not hosts:
        if per_node and not ranks and job.slots % per_node:
            raise CannotHonour("needs -n beside its ranks for each node, since the job has asked for no nodes")
        per_node = 0
    own = [(index, len(node.slots)) for index, node in enumerate(job.nodes)]
    places = [each for each in hosts or own if each[0] >= first_node] or hosts
    if per_node:
        places = [(node, per_node) for node in dict(places)]
    room = Given("the slots of all hosts", str(sum(count for _, count in places))).number(most=16 * MOST_RANKS)
    layout = Layout(ranks=ranks or room, among=[(first_node, len(job.nodes))], packs=True, threads=_threads(options))
    if job.has_asked_for_nodes and (hosts or per_node or "offset" in options):
        first_rank += options.number("offset", 0)
        in_turn = itertools.cycle(node for node, count in places for _ in range(count))
        layout.node_of_ranks = list(itertools.islice(in_turn, first_rank % room, first_rank % room + layout.ranks))
    elif options.text("mapping").lower().startswith("node"):
        layout.packs, layout.plane = False, 1
    return layout


def _threads(options: Options) -> int:
    """The number of cores to which the real launcher would bind each rank, or 0 if no flag gives that."""
    if mapped := re.search(r"\bpe=(\w*)", options.text("mapping"), re.IGNORECASE):
        return Given("--map-by PE", mapped[1]).number()
    return options.number("depth") or options.number("cores")


def _hosts(options: Options, job: Allocation, *, has_count: bool) -> list[tuple[int, int]]:
    """Each node that is named, with its number of slots."""
    is_file, hosts = "hosts" not in options, []
    if not (given := options.get("hosts") or options.get("host file")):
        return []
    lines = job.lines_of(given.text) if is_file else given.text.replace(",", " ").split()
    times = Counter(lines)
    for line in lines:
        name, _, count = line.split()[0].partition(":")
        node = job.node_named(name)
        if slots := re.search(r"\s(?:slots|cpu|count)\s*=\s*(\w+)", line.partition("#")[0]):
            count = slots[1]
        elif not count and is_file and job.mpi.startswith("openmpi") and times[line] == 1:
            if name != job.nodes[node].name and job.nodes[node].name in times:
                continue  # the line that names the node itself gives all of its slots
            if not has_count:
                job.require_node_size()
            count = str(len(job.nodes[node].slots))
        hosts.append((node, Given(f"the slots of {name}", count.partition(":")[0] or "1").number()))
    return hosts


def _program(
    options: Options, command: list[str], ranks: int, env: Mapping[str, str], changed: dict[str, str], directory: bytes
) -> StepProgram:
    directory, variables = enter(directory, options.text("directory") or options.text("every directory"))
    if "path" in options:
        changed["PATH"] = f"{options.text('path')}:{changed.get('PATH', env.get('PATH', os.defpath))}"
    variables |= {os.fsencode(name): os.fsencode(value) for name, value in changed.items()}
    files = {each: _hydras_pattern(options.text(each)) for each in ("output", "error")}
    return StepProgram(ranks=ranks, argv=list(map(os.fsencode, command)), directory=directory, env=variables, **files)


def _hydras_pattern(text: str) -> bytes:
    def field(letter: str, width: str) -> str | bytes:
        if width or letter not in _HYDRAS_FIELDS:
            raise CannotHonour(f"cannot take %{width}{letter} in the pattern {text}. It knows %r, %g, %p and %h")
        return _HYDRAS_FIELDS[letter]

    return pattern_of(text, field)


def _read_common(request: StepRequest, options: Options, mpi: Mpi) -> None:
    request.overlaps = request.overcommits = True
    if mpi.startswith("openmpi"):
        request.ends_at_failure, request.killed_by = True, [signal.SIGHUP, signal.SIGINT, signal.SIGTERM]
    else:
        request.ends_at_failure, request.waits_for_background = "kill" in options, True
    modes = {mode.removesuffix("-stderr-to-stdout") for mode in options.text("output modes").lower().split(",") if mode}
    if modes - {"tag", "merge"}:
        raise CannotHonour(f"cannot take {options['output modes']}. It knows `tag` and `merge-stderr-to-stdout`")
    request.merges_errors = "merge" in options or "merge" in modes
    request.label = _hydras_pattern(options.text("label pattern") or "[%r] " * ("label" in options))
    if "tag" in options or "tag" in modes:
        request.label = b"[1,%(rank)d]<%(stream)s>:" + b" " * (mpi == "openmpi5")
    if "timeout" in options and options.text("timeout") != "-1":
        request.limit_s, request.limit_status = options["timeout"].number(0, 1 << 31), _TIMEOUT_STATUS[mpi]
    request.readers = _readers(options.get("readers", Given("", "0")), request.ranks)


def _readers(given: Given, ranks: int) -> list[Span]:
    if given.text in ("all", "none"):
        return [(0, ranks)] * (given.text == "all")
    spans = ([Given(given.flag, end).number(0, ranks - 1) for end in each.split("-")] for each in given.text.split(","))
    return [(min(ends), max(ends) + 1) for ends in spans]
