"""Keeps what the scheduler has learned from one term to the next. No promise rests on it."""

from towline.coordinator.state.context import Context
from towline.coordinator.state.instructions import Log
from towline.scheduler import ExperienceError

KEY = "experience"


class Experience:
    """Make it before the scheduler is told anything."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._saved_s = context.now_s
        if (stored := context.tables.notes.get(KEY)) is not None:
            try:
                context.scheduler.recall(context.now_s, stored)
            except ExperienceError as error:
                context.instruct(Log("scheduler", f"it will learn the sites afresh: {error}"))

    def tick(self) -> None:
        context = self._context
        if context.tables.pilots and context.now_s >= self._saved_s + context.timing.experience_save_s:
            self._saved_s = context.now_s
            context.tables.notes.put(KEY, context.scheduler.experience(context.now_s))
