"""How `--dry-run` shows a batch script."""

from collections.abc import Iterator

from towline.client.batch_jobs import BatchScript
from towline.protocol.jobs import JobSpec
from towline.protocol.queue_nodes import count_list, host_list, nodes_of


def describe_script(script: BatchScript, spec: JobSpec) -> Iterator[str]:
    if not (script.request and (queue := spec.queue)):
        return
    yield f"{script.name} is read as a batch script for {'Slurm' if queue.queue == 'slurm' else 'PBS'}:"
    for line, text, why_unused in script.request.readings:
        yield f"  {f'line {line}' if line else 'a variable'}: {text}" + f" is not used: {why_unused}" * bool(why_unused)
    yield f"with your options, that gives the job {spec.name}:"
    all_nodes = nodes_of(spec)
    for index, size in enumerate(spec.sizes):
        nodes = [node for node in all_nodes if node.component == index]
        memory = f" and {size.memory_bytes >> 20:,} MiB" if size.memory_bytes else ""
        each = f"{size.cores} core{'s' * (size.cores > 1)}{memory}"
        per_node = count_list(len(node.slots) for node in nodes)
        yield f"  slots: {size.ranks}, each with {each}; by node {per_node}, on {host_list(nodes)}"
    if spec.time_s:
        yield f"  estimated run time: {spec.time_s:,.0f} s"
    yield f"  output: {queue.output or 'only in its logs'}; errors: {queue.error or 'only in its logs'}"
    if queue.modules_home:
        yield f"  module: that of {queue.modules_home}"
