import pytest

from fedanswer.common.protocol.document import Document
from tests.index.support import create_plan, get_document_ids, open_collection, search_plans

TEXTS = {
    "pattern": "A courier collected gold bullion.",
    "holder": "Account 48392017 was closed.",
    "both": "Account 48392017 paid the courier.",
    "neither": "The loan was repaid.",
}


@pytest.mark.parametrize("engine", ["numba", "exhaustive", "tantivy"])
def test_holders_precede_other_passages_only_if_identifiers_are_optional(tmp_path, engine):
    plans = [
        create_plan("courier bullion", ["48392017"]),
        create_plan("courier bullion", ["48392017"], is_identifier_optional=True),
        create_plan("courier bullion", ["48392018"], is_identifier_optional=True),
    ]
    with open_collection(tmp_path, engine) as collection:
        collection.add_documents([Document(id=key, text=text) for key, text in TEXTS.items()])
        reply = search_plans(collection, plans)
        assert [get_document_ids(collection, reply, index) for index in range(3)] == [
            ["both", "holder"],
            ["both", "holder", "pattern"],
            ["pattern", "both"],
        ]
    assert reply["passage_identifiers"][1].tolist() == [1, 1, 0]
    assert reply["held_identifiers"].tolist() == [1, 1, 0]
