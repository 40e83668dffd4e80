"""Second answers, from replies that arrive after the first. They exist only in this process."""

import asyncio
import time
from dataclasses import dataclass
from weakref import WeakKeyDictionary

from fedanswer.common.protocol.requests import LATE_REPLY_RETENTION_S, Refusal, SavedAnswer
from fedanswer.enclave.aggregator.batch import Batch
from fedanswer.enclave.aggregator.completion import Completer, Completion
from fedanswer.enclave.aggregator.roster import get_tick_s

# A silo that resumes completes seconds of batches at once, which must not delay first answers.
MAX_BATCHES_PER_TICK = 2


@dataclass(slots=True, repr=False)
class IncompleteAnswer:
    """A first answer, with the batch that still collects replies."""

    batch: Batch
    first: Completion
    saved: SavedAnswer
    second: asyncio.Task[SavedAnswer | Refusal] | None = None


class LateReplies:
    """`answers` holds each incomplete answer by its ID, for LATE_REPLY_RETENTION_S."""

    def __init__(self, completer: Completer) -> None:
        self.answers: dict[str, IncompleteAnswer] = {}
        self._completer = completer
        self._next_start_s = 0.0
        self._delays: WeakKeyDictionary[Batch, asyncio.Task[None]] = WeakKeyDictionary()

    def add_answer(self, batch: Batch, first: Completion, saved: SavedAnswer) -> None:
        self.answers[saved.answer_id] = IncompleteAnswer(batch, first, saved)
        asyncio.get_running_loop().call_later(
            LATE_REPLY_RETENTION_S, self.answers.pop, saved.answer_id
        )

    async def wait_for_second(self, answer: IncompleteAnswer) -> SavedAnswer | Refusal:
        """Return one result to every caller: the first answer if no silo has replied since."""
        await (batch := answer.batch).is_closed.wait()
        if batch not in self._delays:
            start_s = max(min(self._next_start_s, batch.expires_at_s), now_s := time.monotonic())
            self._next_start_s = start_s + get_tick_s(batch.roster.count) / MAX_BATCHES_PER_TICK
            self._delays[batch] = asyncio.create_task(asyncio.sleep(start_s - now_s))
        await self._delays[batch]
        if answer.second is None:
            completion = Completion(answer.first.query, "maximum", answer.saved)
            answer.second = asyncio.create_task(self._completer.complete_query(batch, completion))
        result = await (task := answer.second)
        if isinstance(result, Refusal) and result.is_retryable and answer.second is task:
            answer.second = None
        return result
