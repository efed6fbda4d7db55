"""Slurm's `srun`, within a job. journal/launcher-flags.md says where this differs from it, and why."""

import math
import os
import re
import signal
from collections.abc import Mapping

from towline.batch.launchers.options import (
    HINT,
    Allocation,
    CannotHonour,
    Flag,
    Given,
    Options,
    enter,
    pattern_of,
    refuse_variables,
    split_at_colons,
    table,
    take_value,
    unknown,
)
from towline.batch.launchers.srun_files import multi_prog, nodes_listed
from towline.protocol.steps import NOWHERE, Layout, StepProgram, StepRequest, spans_of

FLAGS = table(
    {
        "-n --ntasks": Flag("ranks"),
        "-N --nodes": Flag("nodes"),
        "--ntasks-per-node --tasks-per-node": Flag("per node"),
        "-c --cpus-per-task": Flag("cores"),
        "-w --nodelist": Flag("hosts"),
        "-F --nodefile": Flag("host file"),
        "-x --exclude": Flag("excluded"),
        "-r --relative": Flag("relative"),
        "-m --distribution": Flag("distribution"),
        "--het-group --pack-group": Flag("components"),
        "-D --chdir": Flag("directory"),
        "--export": Flag("export"),
        "-J --job-name": Flag("name"),
        "-i --input": Flag("input"),
        "-o --output": Flag("output"),
        "-e --error": Flag("error"),
        "--open-mode": Flag("open mode"),
        "-W --wait": Flag("wait"),
        "-t --time": Flag("time"),
        "--gres -G --gpus --gpus-per-node --gpus-per-task": Flag("devices"),
        "--ntasks-per-socket": Flag("per socket"),
        "--sockets-per-node": Flag("sockets"),
        "--cores-per-socket": Flag("socket's cores"),
        "--threads-per-core": Flag("core's threads"),
        "-B --extra-node-info": Flag("hardware"),
        "--multi-prog": Flag("multi-prog", 0),
        "-l --label": Flag("label", 0),
        "-K --kill-on-bad-exit": Flag("kill", 0),
        "-X --disable-status": Flag("passes interrupts", 0),
        "--quit-on-interrupt": Flag("quits", 0),
        "--overlap": Flag("overlap", 0),
        "-O --overcommit": Flag("overcommit", 0),
        "-E --preserve-env": Flag("preserve", 0),
        # Binding, networks and memory, which the job has as a whole.
        "--cpu-bind --cpu_bind --mem-bind --mem_bind --hint --cpu-freq --ntasks-per-core"
        " -S --core-spec --thread-spec --mincpus --mpi"
        " --network --switches --mem --mem-per-cpu --tmp --gres-flags --bcast-exclude -T --threads": Flag(HINT),
        # What only a queue looks at.
        "-p --partition -A --account -q --qos -C --constraint --prefer --reservation --time-min --comment"
        " --wckey --profile --acctg-freq --mail-type --mail-user -L --licenses --jobid --slurmd-debug"
        " --msg-timeout": Flag(HINT),
        "--exact --exclusive -s --oversubscribe -u --unbuffered -v --verbose -Q --quiet"
        " --propagate --resv-ports --bcast --compress --send-libs --contiguous --nice --spread-job"
        " --use-min-nodes -k --no-kill": Flag(HINT, 0),
    }
)
_VARIABLES = {  # the later of two wins
    "ranks": "SLURM_NPROCS SLURM_NTASKS",
    "nodes": "SLURM_NNODES SLURM_JOB_NUM_NODES",
    "per node": "SLURM_NTASKS_PER_NODE",
    "cores": "SRUN_CPUS_PER_TASK",
    "ranks' hosts": "SLURM_HOSTFILE",
    "distribution": "SLURM_DISTRIBUTION",
    "directory": "SLURM_REMOTE_CWD SLURM_WORKING_DIR",
    "export": "SLURM_EXPORT_ENV SRUN_EXPORT_ENV",
    "name": "SLURM_JOB_NAME",
    "input": "SLURM_STDINMODE SRUN_INPUT",
    "output": "SLURM_STDOUTMODE SRUN_OUTPUT",
    "error": "SLURM_STDERRMODE SRUN_ERROR",
    "open mode": "SLURM_OPEN_MODE",
    "wait": "SLURM_WAIT",
    "devices": "SLURM_GRES SLURM_STEP_GRES",
    "label": "SLURM_LABELIO",
    "kill": "SLURM_KILL_BAD_EXIT",
    "passes interrupts": "SLURM_DISABLE_STATUS",
    "overlap": "SLURM_OVERLAP",
    "overcommit": "SLURM_OVERCOMMIT",
}
# The others in its manual choose a queue or a binding, or describe the job.
_REFUSED_VARIABLES = re.compile(
    r"(SLURM|SRUN)_((TASK_)?(PRO|EPI)LOG|CONTAINER\w*|UMASK|EXIT_(ERROR|IMMEDIATE)|IMMEDIATE|SIGNAL"
    r"|NTASKS_PER_(GPU|TRES)|CPUS_PER_GPU|GPUS\w*)"
)
# After a colon, these stay as they were before it.
_KEPT_AFTER_A_COLON = ("directory", "export", "name", "input", "output", "error")
_ALWAYS_EXPORTED = re.compile(r"(SLURMD?|SRUN|TOWLINE)_\w+|TMPDIR")
_NO_DEVICES = re.compile(r"none|0|(craynetwork:\d+,?|[\w:]+:0,?)+", re.IGNORECASE)
_NO_ARRAY_MEMBER = str(2**32 - 2)
_DISTRIBUTION = re.compile(r"(\*|block|cyclic|arbitrary|plane(=\w*)?|(no)?pack|)([:,].*)?")
_TIME = re.compile(r"(?:(\d{1,9})-)?(\d{1,9}(?::\d{1,9}){0,2})", re.ASCII)
_KILL_WAIT_S = 30.0  # Slurm's default


def read(request: StepRequest, words: list[str], env: Mapping[str, str], directory: bytes, job: Allocation) -> None:
    refuse_variables(_REFUSED_VARIABLES, env)
    parts = split_at_colons(words)
    flags, of_all = [take_flags(part) for part in parts], Options()
    for index, given in enumerate(flags):
        if not (command := next(filter(None, parts[index:]), None)):  # a part without one has that of the next
            raise CannotHonour("was given no program")
        kept = {option: of_all[option] for option in _KEPT_AFTER_A_COLON if option in of_all}
        for component in _components(given, index, job):
            options = Options(_from_variables(env, component) | kept | given)
            request.layouts.append(layout := _layout(options, given, component, job))
            request.programs += _programs(options, command, layout, env, directory, job)
            of_all.update(options)
    if "multi-prog" in of_all and len(request.layouts) > 1:
        raise CannotHonour("takes --multi-prog for only one component, as Slurm's does. Write the programs as `a : b`")
    request.name = os.fsencode(flags[0].text("name"))
    _read_common(request, of_all)


def take_flags(words: list[str]) -> Options:
    """Leaves the command in `words`. As for getopt, short flags may be joined, and long ones cut short."""
    given = Options()
    while words and words[0].startswith("-") and (word := words.pop(0)) != "--":
        name, equals, text = word.partition("=") if word.startswith("--") else (word[:2], word[2:], word[2:])
        flag = _find(name)
        if flag.values and not equals:
            text = take_value(name, words)
        elif not flag.values and len(name) == 2 and text[:1].isalpha():
            words.insert(0, f"-{text}")
            text = ""
        if flag.option == "devices" and not _NO_DEVICES.fullmatch(text):
            raise unknown(name)
        given[flag.option] = Given(name, text)
    return given


def _find(name: str) -> Flag:
    meant = {FLAGS[name]} if name in FLAGS else {FLAGS[each] for each in FLAGS if name[3:] and each.startswith(name)}
    if len(meant) != 1:
        raise unknown(name)
    return meant.pop()


def _from_variables(env: Mapping[str, str], component: int) -> Options:
    found = Options()
    for option, names in _VARIABLES.items():
        is_its_own = component and option in ("ranks", "nodes", "per node")
        for name in (f"{name}_HET_GROUP_{component}" if is_its_own else name for name in names.split()):
            if env.get(name):
                found[option] = Given(name, env[name])
    if "devices" in found and not _NO_DEVICES.fullmatch(found.text("devices")):
        raise CannotHonour(f"cannot take {found['devices']}, since a job has no such devices. Unset it")
    return found


def _components(given: Options, index: int, job: Allocation) -> list[int]:
    last = job.nodes[-1].component
    listed = given.get("components", Given("the place after a colon", str(index if last else 0)))
    spans = ([Given(listed.flag, end).number(0, last) for end in each.split("-")] for each in listed.text.split(","))
    return [component for ends in spans for component in range(min(ends), max(ends) + 1)]


def _layout(options: Options, given: Options, component: int, job: Allocation) -> Layout:
    """`given` has those options that are on the command line, as against those that describe the job."""
    excluded = set(nodes_listed(options["excluded"], job) if "excluded" in options else ())
    own = [index for index, node in enumerate(job.nodes) if node.component == component]
    among = [index for index in own[options.number("relative", 0) :] if index not in excluded]
    listed: list[int] = []
    for option in ("ranks' hosts", "host file", "hosts"):
        listed = nodes_listed(options[option], job, is_file=option != "hosts") if option in options else listed
    distribution = options.text("distribution").lower() or "arbitrary" * ("ranks' hosts" in options)
    if not _DISTRIBUTION.fullmatch(distribution):
        raise CannotHonour(f"cannot take {options['distribution']}. It knows block, cyclic, plane and arbitrary")
    layout = Layout(ranks=options.number("ranks"), among=spans_of(among), cores=options.number("cores"))
    if distribution.startswith("arbitrary"):
        layout.ranks = given.number("ranks") or len(listed)
        if not 0 < layout.ranks <= len(listed):
            raise CannotHonour(f"needs a host for each rank of an arbitrary distribution, and has {len(listed)}")
        layout.node_of_ranks = listed[: layout.ranks]
        return layout
    nodes = options.get("nodes", Given("-N", str(len(own))))
    counts = [Given(nodes.flag, each).number() for each in nodes.text.split("-")]
    most_nodes, per_node = counts[-1] if "nodes" in given else min(counts[-1], len(among)), options.number("per node")
    if "ranks" not in given and "per node" in given and (job.has_asked_for_nodes or "nodes" in given):
        layout.ranks = most_nodes * per_node
    if not layout.ranks:
        if "per socket" in options and not per_node:
            raise CannotHonour("needs -n beside --ntasks-per-socket, since a job's nodes have no fixed sockets")
        per_node = per_node or _by_hardware(options)
        is_by_node = job.has_asked_for_nodes or "nodes" in given or _by_hardware(options)
        layout.ranks = max(1, most_nodes * (per_node or 1)) if is_by_node else job.slots
        if layout.cores and not per_node and (job.has_asked_for_nodes or job.slots == 1):  # it starts as many as fit
            job.require_node_size()
            layout.ranks = sum(job.nodes[node].cores // layout.cores for node in among[:most_nodes]) or 1
            if job.asked_node_cores:
                layout.ranks = min(layout.ranks, max(1, most_nodes) * max(1, job.asked_node_cores // layout.cores))
    layout.required = list(dict.fromkeys(listed))[: min(most_nodes, layout.ranks)]
    if job.has_asked_for_nodes:
        layout.least_nodes, layout.most_nodes = min(counts[0], layout.ranks) if "nodes" in given else 1, most_nodes
        layout.most_per_node = per_node if "per node" in given and per_node * most_nodes >= layout.ranks else 0
    layout.packs = "pack" in distribution.split(",")
    if distribution.startswith(("cyclic", "plane")):
        layout.plane = Given("a plane", re.split("[:,]", distribution)[0].partition("=")[2] or "1").number()
    return layout


def _by_hardware(options: Options) -> int:
    """Without a number of ranks it multiplies sockets, cores and threads, if it has all three."""
    given = [options[each] for each in ("sockets", "socket's cores", "core's threads") if each in options]
    if "hardware" in options:
        given = [Given("-B", each) for each in options.text("hardware").split(":") if each != "*"]
    return math.prod(each.number() for each in given) if len(given) == 3 else 0


def _programs(
    options: Options, command: list[str], layout: Layout, env: Mapping[str, str], directory: bytes, job: Allocation
) -> list[StepProgram]:
    launchers_directory = directory
    directory, changed = enter(directory, options.text("directory"))
    name = options.text("name") or os.path.basename(command[0])
    ours = {"SLURM_JOB_NAME": name} | dict.fromkeys(("SLURM_STEP_ID", "SLURM_STEPID"), str(job.step_id))
    if layout.among and (node := job.nodes[layout.among[0][0]]).component:  # the script has the first one's value
        ours["SLURM_CPUS_PER_TASK"] = str(node.cores_per_slot)
    ours |= {"SLURM_CPUS_PER_TASK": str(layout.cores)} if layout.cores else {}
    for variable, value in (_exported(options.text("export"), env) | ours).items():
        changed[os.fsencode(variable)] = None if value is None else os.fsencode(value)
    files = {each: _file(options.text(each), name, env, job.step_id) for each in ("input", "output", "error")}
    files["error"] = files["error"] if "error" in options else files["output"]
    if files["input"]:  # as for output, only a file that all ranks share is found from where the launcher is
        start = directory if b"%(" in files["input"] else launchers_directory
        files["input"] = os.path.join(start.replace(b"%", b"%%"), files["input"])
    commands = [(layout.ranks, command)]
    if "multi-prog" in options:
        commands = [(ranks, argv + command[1:]) for ranks, argv in multi_prog(command[0], layout.ranks, job)]
    return [
        StepProgram(ranks=ranks, argv=list(map(os.fsencode, argv)), directory=directory, env=changed, **files)
        for ranks, argv in commands
    ]


def _exported(text: str, env: Mapping[str, str]) -> dict[str, str | None]:
    """How the ranks' variables differ from the launcher's. With ALL, one that is set already keeps its value."""
    entries = [each.partition("=") for each in re.findall(r"""(?:"[^"]*"|'[^']*'|[^,])+""", text or "ALL")]
    values = {name: re.sub(r"""^(["'])(.*)\1$""", r"\2", value) for name, equals, value in entries if equals}
    names = {name for name, equals, _ in entries if not equals}
    if "ALL" in map(str.upper, names):
        return {name: value for name, value in values.items() if name not in env}
    return {**{name: None for name in env if name not in names and not _ALWAYS_EXPORTED.fullmatch(name)}, **values}


def _file(text: str, name: str, env: Mapping[str, str], step_id: int) -> bytes:
    """Empty for the launcher's own stream."""
    if text.lower() in ("", "all", "none") or text.isdecimal():
        return NOWHERE * (text.lower() == "none")
    if "\\" in text:
        return pattern_of(text.replace("\\", ""), lambda letter, width: None)
    job = env.get("SLURM_JOB_ID", "0")
    numbers = {"j": job, "s": str(step_id), "A": env.get("SLURM_ARRAY_JOB_ID", job)}
    numbers["a"] = env.get("SLURM_ARRAY_TASK_ID", _NO_ARRAY_MEMBER)

    def field(letter: str, digits: str) -> str | bytes | None:
        width = min(int(digits or 0), 10)
        fields: dict[str, str | bytes] = {code: number.zfill(width) for code, number in numbers.items()}
        fields |= {
            "%": "%",
            "x": env.get("SLURM_JOB_NAME", name),
            "u": env.get("USER", ""),
            "J": f"{job.zfill(width)}.{step_id}",
        }
        return (fields | {"t": b"%%(rank)0%dd" % width, "n": b"%%(node)0%dd" % width, "N": b"%(host)s"}).get(letter)

    return pattern_of(text, field)


def _limit_s(given: Given) -> int:
    """Rounded up to whole minutes, as in Slurm. 0 is no limit."""
    if given.text.lower() in ("-1", "infinite", "unlimited"):
        return 0
    if not (found := _TIME.fullmatch(given.text)):
        raise CannotHonour(f"needs minutes or a time such as 1-06:00:00 for {given.flag}, and was given {given.text!r}")
    fields = found[2].split(":")
    units_s = (3600, 60, 1) if found[1] or len(fields) == 3 else (60, 1)
    total_s = int(found[1] or 0) * 86400 + sum(int(each) * unit for each, unit in zip(fields, units_s, strict=False))
    return math.ceil(total_s / 60) * 60


def _read_common(request: StepRequest, options: Options) -> None:
    def is_on(option: str) -> bool:
        return option in options and options.text(option).lstrip("=").lower() not in ("0", "no", "off")

    def one_rank(option: str) -> int | None:
        return options[option].number(0, request.ranks - 1) if options.text(option).isdecimal() else None

    request.killed_by = [signal.SIGHUP, signal.SIGQUIT, signal.SIGTERM]
    if is_on("quits") or not is_on("passes interrupts"):
        request.killed_by.append(signal.SIGINT)
    request.ends_at_failure, request.describes_size = is_on("kill"), not is_on("preserve")
    request.overlaps, request.overcommits = is_on("overlap") or is_on("overcommit"), is_on("overcommit")
    request.label = b"%%(rank)%dd: " % len(str(request.ranks - 1)) * is_on("label")
    request.wait_s = options["wait"].number(0, 1 << 31) if "wait" in options else 0
    if "time" in options:
        request.limit_s, request.grace_s = _limit_s(options["time"]), _KILL_WAIT_S
        request.limit_status = 128 + signal.SIGKILL
    if (mode := options.text("open mode").lower()[:1]) not in ("", "a", "t"):
        raise CannotHonour(f"cannot take {options['open mode']}. It knows append and truncate")
    request.appends = mode == "a"
    request.only_printer = one_rank("output")
    if one_rank("error") not in (None, request.only_printer):
        raise CannotHonour(f"takes {options['error']} only beside the same --output")
    if (reader := one_rank("input")) is not None:
        request.readers = [(reader, reader + 1)]
    elif not any(program.input for program in request.programs):
        request.readers = [(0, request.ranks)]
