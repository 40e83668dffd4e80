"""The expected documents of the readers' tests."""

from functools import partial

from fedanswer.common.protocol.document import Document
from fedanswer.member.importers.identity import restore_legacy_id

create_keyed_document = partial(Document, identity="key")


def get_legacy_id(document):
    """Return the ID that release 0.4.0 gave `document`, under which it may be retracted."""
    return restore_legacy_id(document).id
