"""The steps that one node has a share of, and the way from a process to its step."""

from collections.abc import Iterator
from dataclasses import dataclass

from towline.pilot.fabric.part import Fabric
from towline.pilot.node.scripts.stand_ins import Launchers
from towline.pilot.node.scripts.step_pipes import StepPipes
from towline.pilot.node.scripts.step_places import StepPlaces
from towline.protocol.steps import Step


@dataclass
class NodeStep:
    step: Step
    processes: list[int]  # the ids of its ranks on this node
    fabric: Fabric | None = None  # a serial step has none
    pipes: StepPipes | None = None  # of a launched step. The output of a planned one is the job's
    places: StepPlaces | None = None  # of a launched step
    has_outgrown_memory: bool = False  # it is about to be killed, so no other step need make room


class StepTable:
    """Holds every planned step, and each launched one from its start until it is forgotten."""

    def __init__(self) -> None:
        self.by_number: dict[int, NodeStep] = {}
        self.launchers: Launchers | None = None  # on the lead's node

    def __iter__(self) -> Iterator[NodeStep]:
        return iter(self.by_number.values())

    def find(self, process: int) -> NodeStep | None:
        return next((each for each in self if each.step.includes(process)), None)

    def of(self, process: int) -> NodeStep:
        if not (found := self.find(process)):
            raise KeyError(f"no step has the process {process}")
        return found

    def step_of(self, process: int) -> Step | None:
        return found.step if (found := self.find(process)) else None
