"""The ledger's two copies: a local log and a stream in the store, under the member's key."""

import asyncio
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from fedanswer.crypto.symmetric import decrypt_record, encrypt_record
from fedanswer.errors import RefusalError, VerificationError
from fedanswer.logs import log_error
from fedanswer.protocol.boot import Boot
from fedanswer.replication.client import StoreClient
from fedanswer.silo.ledger import Entry, LedgerState, decode_entry, encode_entry, split_entry
from fedanswer.silo.record_log import RecordLog, list_log_files, parse_records

APPEND_TIMEOUT_S = 15.0
RETRY_DELAY_S = 0.2
MIN_CHECKPOINT_BYTES = 64 * 1024


class _Merge(NamedTuple):
    state: LedgerState
    all_payloads: list[bytes]
    local_only_payloads: list[bytes]


class DurableLedger:
    """Every method that reaches the stores raises FencedError once a later boot has taken over."""

    def __init__(self, directory: Path, key: bytes, store: StoreClient) -> None:
        self._key = key
        self._store = store
        self._earlier_files = list_log_files(directory)
        self._log = RecordLog(directory)
        self._recovered = asyncio.Event()

    async def recover_state(self) -> tuple[Boot, LedgerState]:
        """Fence all earlier boots, and make both copies hold their union. Waits for the stores."""
        while True:
            try:
                return await self._recover_once()
            except RefusalError as error:
                log_error("ledger_recovery_delayed", error)
                await asyncio.sleep(RETRY_DELAY_S)

    async def append_entries(
        self, entries: Iterable[Entry], timeout_s: float = APPEND_TIMEOUT_S
    ) -> None:
        """Return once a fresh majority of stores holds `entries`, or raise RefusalError."""
        payloads = self._encrypt_entries(entries)
        local_write = asyncio.get_running_loop().run_in_executor(None, self._write_log, payloads)
        try:
            async with asyncio.timeout(timeout_s):
                await self._recovered.wait()
                await self._store.append_ledger(payloads, 2 * timeout_s)
        except TimeoutError:
            message = f"No majority of stores confirmed the change within timeout_s={timeout_s}"
            raise RefusalError("unavailable", f"{message}; repeat the command") from None
        finally:
            await asyncio.shield(local_write)

    async def append_locally(self, entries: Iterable[Entry]) -> None:
        """Write `entries` to the local copy only. The next boot uploads them."""
        await asyncio.to_thread(self._write_log, self._encrypt_entries(entries))

    def close(self) -> None:
        self._log.close()

    async def _recover_once(self) -> tuple[Boot, LedgerState]:
        opened = await self._store.open_ledger()
        stored_payloads = [entry.payload for entry in opened.entries]
        merge = await asyncio.to_thread(self._merge_copies, stored_payloads)
        merged_size = sum(map(len, merge.all_payloads))
        if sum(map(len, stored_payloads)) > max(2 * merged_size, MIN_CHECKPOINT_BYTES):
            await self._store.checkpoint_ledger(merge.all_payloads)
        else:
            await self._store.append_ledger(merge.local_only_payloads, APPEND_TIMEOUT_S)
        self._recovered.set()
        await asyncio.to_thread(self._replace_earlier_files, merge.all_payloads)
        return opened.boot, merge.state

    def _merge_copies(self, stored_payloads: list[bytes]) -> _Merge:
        state = LedgerState(self._decrypt_entries(stored_payloads))
        local_only = [
            entry
            for path in self._earlier_files
            for entry in self._decrypt_entries(parse_records(path.read_bytes()))
            if state.apply_entry(entry)
        ]
        uploads = LedgerState(local_only)
        return _Merge(state, self._encrypt_entries(state), self._encrypt_entries(uploads))

    def _replace_earlier_files(self, payloads: list[bytes]) -> None:
        if self._write_log(payloads):
            for path in self._earlier_files:
                path.unlink(missing_ok=True)

    def _write_log(self, payloads: list[bytes]) -> bool:
        """Return whether the write succeeded. The stores' copy alone keeps every promise."""
        try:
            self._log.append_records(payloads)
        except OSError as error:
            log_error("local_ledger_write_failed", error)
            return False
        return True

    def _encrypt_entries(self, entries: Iterable[Entry]) -> list[bytes]:
        parts = (part for entry in entries for part in split_entry(entry))
        return [encrypt_record(self._key, "ledger", encode_entry(part)) for part in parts]

    def _decrypt_entries(self, payloads: Iterable[bytes | None]) -> list[Entry]:
        """Raise if an intact payload is unreadable, because it could hold a retraction."""
        try:
            return [decode_entry(decrypt_record(self._key, "ledger", p)) for p in payloads if p]
        except VerificationError:
            message = "The ledger was written with another key_file; restore the original one"
            raise VerificationError("wrong_ledger_key", message) from None
