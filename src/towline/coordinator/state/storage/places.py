"""A transfer's place in the stores' lines, as this leader has given it. It is in no record."""

from dataclasses import dataclass

from towline.coordinator.state.context import Context
from towline.protocol.transfers import Priority, Urgency


@dataclass(frozen=True)
class Place:
    urgency: Urgency
    priority: Priority = Priority()
    given_s: float = 0.0
    version: tuple[int, int] = (0, 0)  # as in `Tally`. This one leaves a transfer the place that it has

    def priority_at(self, now_s: float) -> Priority:
        return self.priority.after(now_s - self.given_s)


def new_place(context: Context, urgency: Urgency, priority: Priority) -> Place:
    return Place(urgency, priority, context.now_s, (context.term, context.new_ticket()))
