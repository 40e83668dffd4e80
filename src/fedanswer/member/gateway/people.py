"""The people who have used this gateway, so that an owner can share with a colleague by name."""

import sqlite3
from functools import cache, partial

from fedanswer.common.crypto.symmetric import decrypt_record, encrypt_record
from fedanswer.common.logs import log_error
from fedanswer.member.gateway.database import Database
from fedanswer.member.gateway.sessions import Person


class People:
    def __init__(self, database: Database) -> None:
        self._database = database
        self._recorded: set[Person] = set()
        self._recorded_ids: set[tuple[str, str]] = set()

    async def record_person(self, person: Person) -> None:
        """A token without a name keeps the recorded one. A full disk does not fail the request."""
        if person in self._recorded:
            return
        name = encrypt_record(self._database.encryption_key, "name", person.display_name.encode())
        try:
            await self._database.execute_statement(
                "INSERT INTO people VALUES (?1, ?2) ON CONFLICT (investigator) "
                "DO UPDATE SET encrypted_name = coalesce(?2, encrypted_name)",
                person.investigator,
                None if person.display_name == person.investigator else name,
            )
            self._recorded.add(person)
        except sqlite3.Error as error:
            log_error("person_write_failed", error)

    async def get_person(self, person: Person) -> Person:
        """Return the authenticated person."""
        return person

    async def list_colleagues(self, person: Person) -> list[Person]:
        """List the other people who have used this gateway."""
        rows = await self._database.execute_statement(
            "SELECT * FROM people WHERE investigator != ?", person.investigator
        )
        key = self._database.encryption_key
        colleagues = [
            Person(person_id, decrypt_record(key, "name", name).decode() if name else person_id)
            for person_id, name in rows
        ]
        return sorted(colleagues, key=lambda colleague: colleague.display_name.casefold())

    async def resolve_sign_in_id(self, directory_id: str, own_id: str, is_pairwise: bool) -> str:
        """Record and return the person ID of a sign-in of the provider's user `directory_id`.

        If `own_id` differs per application, a person who first used the API keeps that ID.
        """
        linked_id, investigator = await self._find_investigator(directory_id), own_id
        if is_pairwise and not await self._has_used_gateway(own_id):
            earlier_ids = await self._database.select_column(
                "SELECT investigator FROM person_ids WHERE directory_id = ? ORDER BY rowid",
                directory_id,
            )
            investigator = linked_id or next(iter(earlier_ids), own_id)
        await self._add_person_id(directory_id, own_id)
        if linked_id != investigator:
            await self._database.execute_statement(
                "REPLACE INTO directory_ids VALUES (?, ?)", directory_id, investigator
            )
        return investigator

    async def resolve_token_id(self, directory_id: str, own_id: str) -> str:
        """Return the ID of the sign-in of `directory_id`, or else the access token's `own_id`."""
        investigator = await self._find_investigator(directory_id)
        if investigator is None or await self._has_used_gateway(own_id):
            await self._add_person_id(directory_id, own_id)
        return investigator or own_id

    async def link_used_id(self, directory_id: str, investigator: str) -> None:
        """Record `investigator` as an ID of `directory_id`, if a request has ever had that ID."""
        if await self._has_used_gateway(investigator):
            await self._add_person_id(directory_id, investigator)

    async def _has_used_gateway(self, investigator: str) -> bool:
        statement = "SELECT 1 FROM people WHERE investigator = ?"
        return bool(await self._database.execute_statement(statement, investigator))

    async def _add_person_id(self, directory_id: str, investigator: str) -> None:
        if (directory_id, investigator) not in self._recorded_ids:
            await self._database.execute_statement(
                "INSERT OR IGNORE INTO person_ids VALUES (?, ?)", directory_id, investigator
            )
            self._recorded_ids.add((directory_id, investigator))

    async def _find_investigator(self, directory_id: str) -> str | None:
        investigators = await self._database.select_column(
            "SELECT investigator FROM directory_ids WHERE directory_id = ?", directory_id
        )
        return next(iter(investigators), None)


async def list_other_ids(database: Database, investigator: str) -> list[str]:
    """Return the IDs whose revocation also blocks `investigator`. They grant no access.

    Releases up to 0.3.0 stored no directory ID for an access token's `sub`. Until a token links
    such an ID, it counts as that of any directory user who has its display name.
    """
    other_ids = await database.select_column(
        "SELECT DISTINCT other.investigator FROM person_ids AS own JOIN person_ids AS other "
        "USING (directory_id) WHERE own.investigator = ?1 AND other.investigator != ?1",
        investigator,
    )
    rows = await database.execute_statement(
        "WITH named AS NOT MATERIALIZED ("
        "SELECT *, investigator IN (SELECT investigator FROM person_ids) AS is_linked FROM people "
        "WHERE encrypted_name NOT NULL) "
        "SELECT other.investigator, own.encrypted_name, other.encrypted_name "
        "FROM named AS own JOIN named AS other ON own.is_linked != other.is_linked "
        "WHERE own.investigator = ?",
        investigator,
    )
    decrypt_name = cache(partial(decrypt_record, database.encryption_key, "name"))
    return other_ids + [
        other_id for other_id, own, other in rows if decrypt_name(own) == decrypt_name(other)
    ]
