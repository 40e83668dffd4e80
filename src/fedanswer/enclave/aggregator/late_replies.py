"""Second answers, from replies that arrive after the first. They exist only in this process."""

import asyncio
from dataclasses import dataclass

from fedanswer.common.protocol.requests import Refusal, SavedAnswer
from fedanswer.enclave.aggregator.batch import Batch
from fedanswer.enclave.aggregator.completion import Completer, Completion

RETENTION_S = 5.0


@dataclass(slots=True, repr=False)
class IncompleteAnswer:
    """A first answer, with the batch that still collects replies."""

    batch: Batch
    first: Completion
    saved: SavedAnswer
    _second: asyncio.Task[SavedAnswer | Refusal] | None = None

    async def wait_for_second(self, completer: Completer) -> SavedAnswer | Refusal:
        """Return one result to every caller: the first answer if no silo has replied since."""
        await self.batch.is_closed.wait()
        if len(self.batch.collector.pending_silos) == self.first.pending_count:
            return self.saved
        if self._second is None:
            completion = Completion(self.first.query, "maximum", self.saved)
            self._second = asyncio.create_task(completer.complete_query(self.batch, completion))
        result = await (task := self._second)
        if isinstance(result, Refusal) and result.is_retryable and self._second is task:
            self._second = None
        return result
