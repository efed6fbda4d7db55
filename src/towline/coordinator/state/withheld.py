"""Keeps back the orders that delete or overwrite data, while the records could still turn out to be old.

Such an order waits for as long as the agents are expected. If none has come by then, it fails with that reason, as it
would at a store that is down. So `sites` and `status` say why, no request waits for it, and it is tried again.
"""

from towline.coordinator.state.delivery.deliveries import Deliveries
from towline.coordinator.state.instructions import Collect, DeliverFiles, Instruction
from towline.coordinator.state.rollback import RollbackRecovery
from towline.coordinator.state.storage.store_maintenance import StoreMaintenance
from towline.protocol.delivery import Delivered
from towline.store.api import StoreError


class WithheldOrders:
    def __init__(self, rollback: RollbackRecovery, maintenance: StoreMaintenance, deliveries: Deliveries) -> None:
        self._rollback, self._maintenance, self._deliveries = rollback, maintenance, deliveries
        self._orders: list[Collect | DeliverFiles] = []

    def screen(self, instructions: list[Instruction]) -> list[Instruction]:
        """Returns what may be carried out now, of these and of the orders that have waited."""
        if self._rollback.is_trusted:
            released, self._orders = self._orders, []
            return [*released, *instructions]
        passed: list[Instruction] = []
        for each in instructions:
            if isinstance(each, Collect | DeliverFiles):
                self._orders.append(each)
            else:
                passed.append(each)
        return passed

    def fail_overdue(self) -> None:
        while self._orders and self._rollback.has_waited_in_vain:
            order, problem = self._orders.pop(), f"the coordinator {self._rollback.wait}"
            if isinstance(order, Collect):
                self._maintenance.collected(order.site, StoreError(problem), was_sent=False)
            else:
                self._deliveries.delivered(order.job, order.ticket, [Delivered(problem=problem)])
