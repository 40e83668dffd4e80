"""Stored documents follow the current analyzer and disclosure rules before any search."""

import threading

from fedanswer.member.disclosure import DisclosureRules
from fedanswer.member.index import analysis
from fedanswer.member.storage import building, importing, merging
from tests.index.support import (
    add_texts,
    create_plan,
    find_ids,
    get_text,
    open_collection,
    search_plans,
)

TEXT = "Account 48392017 is a mule. Project Heron watches it."


def test_index_of_an_earlier_analyzer_is_rebuilt(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(building, "ANALYZER_VERSION", building.ANALYZER_VERSION - 1)
        patch.setattr(analysis.ValueTable, "add_scan", lambda *_: None)
        with open_collection(tmp_path) as collection:
            add_texts(collection, note=TEXT)
            assert find_ids(collection, subjects=["account:48392017"]) == []
    with open_collection(tmp_path) as collection:
        assert find_ids(collection, subjects=["account:48392017"]) == ["note"]


def test_changed_disclosure_rules_apply_to_stored_documents(tmp_path):
    with open_collection(tmp_path) as collection:
        add_texts(collection, note=TEXT)
    with open_collection(tmp_path, rules=DisclosureRules(("project heron",))) as collection:
        assert find_ids(collection, "heron") == []
        assert get_text(search_plans(collection, [create_plan("mule")])) == TEXT[:27]
    with open_collection(tmp_path) as collection:
        assert find_ids(collection, "heron") == ["note"]


def test_large_document_is_not_analyzed_in_the_searching_process(tmp_path, monkeypatch):
    numbers = range(48_392_017, 48_392_017 + importing.MAX_IN_PROCESS_DOCUMENT_BYTES // 8)
    with open_collection(tmp_path) as collection:
        monkeypatch.delattr(building, "analyze_documents")
        add_texts(collection, table=" ".join(f"acct {number}" for number in numbers))
        assert find_ids(collection, subjects=[f"account:{numbers[-1]}"]) == ["table"]


def test_compatible_index_serves_and_retracts_while_it_is_rebuilt(tmp_path, monkeypatch):
    with open_collection(tmp_path) as collection:
        add_texts(collection, kept=TEXT, retracted=TEXT)
    monkeypatch.setattr(building, "ANALYZER_VERSION", building.ANALYZER_VERSION + 1)
    started, resumed, build_segments = threading.Event(), threading.Event(), merging.build_segments

    def build_slowly(*arguments):
        started.set()
        assert resumed.wait(60)
        return build_segments(*arguments)

    monkeypatch.setattr(merging, "build_segments", build_slowly)
    with open_collection(tmp_path) as collection:
        assert started.wait(60)
        collection.retract_documents(["retracted"])
        assert find_ids(collection, subjects=["account:48392017"]) == ["kept"]
        resumed.set()
        collection.compact()
    started.clear()
    with open_collection(tmp_path) as collection:
        collection.compact()
        assert not started.is_set()
        assert find_ids(collection, subjects=["account:48392017"]) == ["kept"]
