"""Subject searches equal a model that keeps each record's parts as a set, and has no index."""

from datetime import UTC, datetime, timedelta
from random import Random

from fedanswer.common.protocol.document import Document
from fedanswer.member.storage import merging
from tests.index.support import find_ids, open_collection

# Each part's sentence, and the share of the records that have it.
PARTS = {
    "name:Tavira Okolanti": ("Tavira Okolanti called.", 0.3),
    "name:Doreso Quarshie": ("She paid Doreso Quarshie.", 0.01),
    "name:Orvanta Freight LLC": ("It came from Orvanta Freight LLC.", 0.1),
    "account:5501288170": ("See account 5501288170.", 0.5),
    "account:7700412265": ("See account 7700412265.", 0.005),
    "phrase:blue heron": ("The memo said blue heron.", 0.2),
    "phrase:heron blue": ("The memo said heron blue.", 0.6),
}
FILLER = "The branch reviewed routine paperwork during the afternoon. "
START = datetime(2005, 1, 1, tzinfo=UTC)


def test_pages_hold_the_newest_records_of_each_conjunction(tmp_path, monkeypatch):
    monkeypatch.setattr(merging, "choose_merge", lambda sizes, is_idle: [])
    random, documents, parts_by_day = Random(0), [], {}
    for day in random.sample(range(5000), 5000):
        held = [part for part, (_, share) in PARTS.items() if random.random() < share]
        separator = " " + FILLER * 30 * (day % 10 == 0)  # Some records span several passages.
        text = FILLER + separator.join(PARTS[part][0] for part in held)
        documents.append(Document(str(day), text, created_at=START + timedelta(day)))
        parts_by_day[day] = set(held)
    with open_collection(tmp_path) as collection:
        collection.set_population(10_000)
        for start, stop in (0, 4500), (4500, 4990), (4990, 5000):
            collection.add_documents(documents[start:stop])
        collection.retract_documents([str(day) for day in range(0, 5000, 7)])
        hit_count = 0
        for _ in range(200):
            excluded, *required = random.sample(list(PARTS), random.randint(2, 4))
            exclusions, page = [excluded] * random.randrange(2), random.choice([1, 1, 2, 10])
            last_day = random.choice([4999, random.randrange(5000)])
            expected_ids = [
                str(day)
                for day in range(last_day, -1, -1)
                if day % 7
                and parts_by_day[day].issuperset(required)
                and parts_by_day[day].isdisjoint(exclusions)
            ][3 * (page - 1) : 3 * page]
            subject = " & ".join([*required, *(f"-{part}" for part in exclusions)])
            options = {"top_k": 3, "page": page, "until": (START + timedelta(last_day)).date()}
            assert find_ids(collection, "", [subject], **options) == expected_ids, (
                subject,
                options,
            )
            hit_count += bool(expected_ids)
    assert hit_count > 100
