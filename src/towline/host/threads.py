"""Pools of threads that outlast a moment in which no thread can be started, as at the account's `ulimit -u`."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

_RETRY_S = 0.1


class ThreadPool(ThreadPoolExecutor):
    """For `run_in_executor`. Work that finds no thread waits for one.

    The standard pool raises RuntimeError then, but keeps the work in its queue, and runs it at some later time.
    """

    def _adjust_thread_count(self) -> None:
        try:
            super()._adjust_thread_count()
        except RuntimeError:
            asyncio.get_running_loop().call_later(_RETRY_S, self._try_again)

    def _try_again(self) -> None:
        with self._shutdown_lock:
            if not self._shutdown or not self._work_queue.empty():
                self._adjust_thread_count()
