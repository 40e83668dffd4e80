"""The ledger's two copies: a local log and a stream in the store, under the member's key."""

import asyncio
import struct
from collections.abc import Iterable, Iterator
from pathlib import Path

from fedanswer.common.crypto.symmetric import SALT_BYTES, decrypt_record, encrypt_record
from fedanswer.common.errors import RefusalError, VerificationError
from fedanswer.common.logs import log_error, log_event
from fedanswer.common.protocol.boot import Boot
from fedanswer.common.replication.client import StoreClient
from fedanswer.member.silo.ledger import (
    Entry,
    LedgerState,
    decode_entry,
    encode_entry,
    merge_entries,
    split_entry,
)
from fedanswer.member.silo.record_log import RecordLog, list_log_files, parse_records

APPEND_TIMEOUT_S = 15.0
UPLOAD_TIMEOUT_S = 120.0
RETRY_DELAY_S = 0.2
MIN_CHECKPOINT_BYTES = 256 * 1024
PARTITION_BYTES = 2**20


class DurableLedger:
    """Every method that reaches the stores raises FencedError once a later boot has taken over.

    The whole ledger is `_payloads` and the local log's payloads that start with `_evicted_salts`.
    """

    def __init__(self, directory: Path, key: bytes, store: StoreClient) -> None:
        self._key = key
        self._store = store
        self._earlier_files = list_log_files(directory)
        self._log = RecordLog(directory)
        self._recovered = asyncio.Event()
        self._payloads: list[bytes] = []
        self._logged_salts: set[bytes] = set()  # Of the `_payloads` that the local log holds.
        self._evicted_salts = bytearray()  # Small objects would each keep a freed arena resident.
        self._merged_size = 0  # Of the ledger after the last merge.
        self._stored_size = 0  # Of what the next boot would replay.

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
        payloads = self._add_payloads(entries)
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

    async def checkpoint_if_due(self) -> None:
        """Replace both copies by their merge once they have doubled, which bounds the replay."""
        if self._stored_size <= max(2 * self._merged_size, MIN_CHECKPOINT_BYTES):
            self._evict_logged_payloads()
            return
        replaced_files = await asyncio.to_thread(self._log.start_new_file)
        evicted = await asyncio.to_thread(self._read_evicted_payloads, replaced_files)
        if len(evicted) * SALT_BYTES < len(self._evicted_salts):  # Keep the stores' complete copy.
            log_event("local_ledger_damaged")
            self._merged_size = self._stored_size
            return
        payloads = list(self._payloads)
        merged = await asyncio.to_thread(self._merge_payloads, [*evicted, *payloads])
        self._logged_salts, self._evicted_salts = set(), bytearray()
        self._payloads[: len(payloads)] = merged  # Entries appended meanwhile follow them.
        payloads = list(self._payloads)
        await self._store.checkpoint_ledger(payloads)
        self._merged_size = self._stored_size = sum(map(len, self._payloads))
        await asyncio.to_thread(self._replace_files, replaced_files, payloads)

    def close(self) -> None:
        self._log.close()

    async def _recover_once(self) -> tuple[Boot, LedgerState]:
        opened = await self._store.open_ledger(self._key)
        stored_payloads = [entry.payload for entry in opened.entries]
        state, local_only_payloads = await asyncio.to_thread(self._merge_copies, stored_payloads)
        await self._store.append_ledger(local_only_payloads, UPLOAD_TIMEOUT_S)
        payloads = await asyncio.to_thread(self._encrypt_entries, state)
        self._payloads += payloads
        self._merged_size = sum(map(len, payloads))
        self._stored_size += sum(map(len, stored_payloads + local_only_payloads))
        self._recovered.set()
        await asyncio.to_thread(self._replace_files, self._earlier_files, payloads)
        return opened.boot, state

    def _merge_copies(self, stored_payloads: list[bytes]) -> tuple[LedgerState, list[bytes]]:
        """Return the union of both copies, and the payloads that the stores lack."""
        state = LedgerState(self._decrypt_entries(stored_payloads))
        local_only = LedgerState(
            entry
            for path in self._earlier_files
            for entry in self._decrypt_entries(parse_records(path.read_bytes()))
            if state.apply_entry(entry)
        )
        return state, self._encrypt_entries(local_only)

    def _evict_logged_payloads(self) -> None:
        payloads, self._payloads = self._payloads, []
        for payload in payloads:
            if (salt := payload[:SALT_BYTES]) in self._logged_salts:
                self._logged_salts.remove(salt)
                self._evicted_salts += salt
            else:
                self._payloads.append(payload)

    def _read_evicted_payloads(self, paths: list[Path]) -> set[bytes]:
        salts = {
            salt for (salt,) in struct.iter_unpack(f"{SALT_BYTES}s", bytes(self._evicted_salts))
        }
        payloads = (payload for path in paths for payload in parse_records(path.read_bytes()))
        try:
            return {p for p in payloads if p and p[:SALT_BYTES] in salts}
        except OSError:
            return set()

    def _merge_payloads(self, payloads: list[bytes]) -> list[bytes]:
        partition_count = 1 + sum(map(len, payloads)) // PARTITION_BYTES
        return self._encrypt_entries(
            merge_entries(self._decrypt_entries(payloads), partition_count)
        )

    def _add_payloads(self, entries: Iterable[Entry]) -> list[bytes]:
        payloads = self._encrypt_entries(entries)
        self._payloads += payloads
        self._stored_size += sum(map(len, payloads))
        return payloads

    def _replace_files(self, paths: list[Path], payloads: list[bytes]) -> None:
        if self._write_log(payloads):
            for path in paths:
                path.unlink(missing_ok=True)

    def _write_log(self, payloads: list[bytes]) -> bool:
        """Return whether the write succeeded. The stores' copy alone keeps every promise."""
        try:
            self._log.append_records(payloads)
        except OSError as error:
            log_error("local_ledger_write_failed", error)
            return False
        self._logged_salts.update([payload[:SALT_BYTES] for payload in payloads])
        return True

    def _encrypt_entries(self, entries: Iterable[Entry]) -> list[bytes]:
        parts = (part for entry in entries for part in split_entry(entry))
        return [encrypt_record(self._key, "ledger", encode_entry(part)) for part in parts]

    def _decrypt_entries(self, payloads: Iterable[bytes | None]) -> Iterator[Entry]:
        """Raise if an intact payload is unreadable, because it could hold a retraction."""
        try:
            for payload in filter(None, payloads):
                yield decode_entry(decrypt_record(self._key, "ledger", payload))
        except VerificationError:
            message = "The ledger was written with another key_file; restore the original one"
            raise VerificationError("wrong_ledger_key", message) from None
