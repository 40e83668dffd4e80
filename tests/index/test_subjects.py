from collections import Counter
from datetime import UTC, datetime, timedelta
from random import Random

import pytest

from fedanswer import parse_question
from fedanswer.common.protocol import plans
from fedanswer.common.protocol.document import Document
from fedanswer.common.protocol.grades import Grade, Omission, PassageKind, Reason
from fedanswer.member.storage import merging
from tests.index.support import (
    add_texts,
    create_plan,
    find_ids,
    get_document_ids,
    get_text,
    open_collection,
    search_plans,
)
from tests.support import profile_calls
from verification import kernels

FILLER = "The branch reviewed routine paperwork during the afternoon. "
FULL_POPULATION = 600_000_000


@pytest.fixture
def collection(tmp_path):
    with open_collection(tmp_path) as collection:
        collection.set_population(10_000)
        yield collection


def add_history(collection, texts):
    """Add one record a day. Its ID is its index."""
    start = datetime(2025, 1, 1, tzinfo=UTC)
    collection.add_documents(
        [
            Document(str(day), text, created_at=start + timedelta(day))
            for day, text in enumerate(texts)
        ]
    )


def search_subjects(collection, *subjects, words="", **options):
    return search_plans(collection, [create_plan(words, subjects, **options)])


def find_grades(collection, subject):
    reply = search_plans(collection, [create_plan("", [subject])], top_k=20)
    return dict(
        zip(get_document_ids(collection, reply), reply["passage_grades"][:, 0], strict=False)
    )


def test_routing_number_qualifies_only_its_own_account(collection):
    add_texts(
        collection,
        equal="Funds went to account 5501288170, routing 123456780.",
        absent="Funds went to account 5501288170.",
        sender="Account 7700412265 at routing 021000021 sent the money to account 5501288170.",
        listed="Routing 123456780 account 5501288170, routing 021000021 account 7700412265.",
        shared="Accounts 5501288170 and 7700412265, routing 021000021, were paid.",
        distant=f"Our routing number is 021000021. {FILLER * 9}It went to account 5501288170.",
        innocent="Payroll for account 7700412265, routing 123456780.",
        conflicting="Funds went to account 5501288170, routing 021000021.",
        fields="Account: 5501288170\nRouting: 021000021",
        crossed="Account 7700412265, ABA 123456780, paid account 5501288170, ABA 021000021.",
    )
    for account in "account:5501288170", "last_four:8170":
        grades = find_grades(collection, f"{account} & routing_number:123456780")
        assert grades == dict.fromkeys(
            ["equal", "absent", "sender", "listed", "distant"], Grade.MATCH
        )


def test_birth_date_qualifies_only_its_own_person(collection):
    add_texts(
        collection,
        equal="Lena Marchetti, DOB 02/17/1984, opened it.",
        year="Lena Marchetti, born 1984, opened it.",
        absent="Lena Marchetti opened it.",
        victim="The victim, Susan Whitlock (DOB 05/21/1950), paid Lena Marchetti.",
        customer="Our customer (DOB 05/21/1950) came in. She paid Lena Marchetti.",
        later=f"Lena Marchetti opened it. {FILLER * 9}Her DOB is 09/30/1951.",
        earlier="DOB: 09/30/1951\nName: Lena Marchetti",
        near="Lena Marchetti, DOB 02/18/1984, opened it.",
        namesake="Lena Marchetti, DOB 09/30/1951, opened it.",
        fields="Name: Lena Marchetti\nAddress: 12 Rose Hill Road\nDOB: 1951-09-30",
        crossed="Lena Marchetti, DOB 09/30/1951, has a son, Robert Marchetti, DOB 02/17/1984.",
        alias="Lena Marchetti aka Elena Rossi, DOB 09/30/1951, opened it.",
        spelled_alias="Lena Marchetti (a.k.a. Elena Maria Rossi), DOB 09/30/1951, opened it.",
        stranger="Tunde Oyelaran, DOB 02/17/1984, opened it.",
    )
    expected = dict.fromkeys(["equal", "year", "absent", "victim", "customer"], Grade.MATCH)
    grades = find_grades(collection, "name:Lena Marchetti & birth_date:1984-02-17")
    assert grades == expected | {"near": Grade.POSSIBLE}
    grades = find_grades(collection, "name:Marchetti & birth_date:1984-02-17")
    assert (grades["equal"], grades["absent"]) == (Grade.MATCH, Grade.POSSIBLE)
    grades = find_grades(collection, "name:Lena Marchetti & -birth_date:1951")
    assert grades == expected | {"near": Grade.MATCH}


@pytest.mark.parametrize(
    "owner",
    [
        *(
            "Guy Hamilton",
            "Buddy Barry",
            "Hope Kostelnick",
            "Hunter North",
            "Ed Jimenez",
            "Will West",
        ),
        *("G. Hamilton", "Mr. Hamilton", "TAVIRA OKOLANTI", "susan whitlock", "WHITLOCK, SUSAN"),
    ],
)
def test_birth_date_of_a_later_person_is_no_conflict(collection, owner):
    add_texts(collection, note=f"It went to Malaro Idulisko. We spoke to {owner}, DOB 1966-07-17.")
    assert find_ids(collection, "", ["name:Malaro Idulisko & birth_date:1970-01-05"]) == ["note"]


def test_conjunction_and_exclusion_hold_across_the_passages_of_one_record(collection):
    first, last = "Lena Marchetti opened it.", "Funds went to account 5501288170."
    add_texts(collection, both=f"{first} {FILLER * 200}{last}", name=first, account=last)
    reply = search_subjects(collection, "name:Lena Marchetti & account:5501288170")
    assert get_document_ids(collection, reply) == ["both"]
    assert reply["subject_parts"][0] == 0b11
    assert get_text(reply).replace(FILLER, "") == f"{first} … {last}"
    assert find_ids(collection, "", ["name:Lena Marchetti & -account:5501288170"]) == ["name"]
    assert find_ids(collection, "", ["account:5501288170 & -name:Lena Marchetti"]) == ["account"]
    assert len(find_ids(collection, "", ["name:Lena Marchetti & -name:Lana Marchetti"])) == 2


@pytest.mark.parametrize(
    ("subject", "holder", "other"),
    [
        ("name:Marchetti & last_four:8170", "Marchetti, acct x8170.", "Oyelaran, acct x8170."),
        ("ip_range:203.0.113.0/25", "Login from 203.0.113.7.", "Login from 203.0.113.207."),
        (
            "prefix:bc1qxy2kgdyg",
            "Sent to bc1qxy2kgdygjrsqtzq2n0yrf2493p83kkfjhx0wlh.",
            "Sent to bc1qxy2kgdy7jrsqtzq2n0yrf2493p83kkfjhx0wlh.",
        ),
        ("account:5501288170", "Account 5501288170.", "Account 5501288171."),
        ("address:900 County Road 48", "At 900 County Road 48.", "At 900 County Road 12."),
        ("address:9 Canal Row", "At 9 Canal Row.", "At 77 Canal Row."),
    ],
)
def test_identifier_matches_only_its_holder(collection, subject, holder, other):
    add_texts(collection, holder=holder, other=other)
    assert find_grades(collection, subject) == {"holder": Grade.MATCH}


def test_rarity_decides_the_grade_and_whether_a_name_is_quoted(collection):
    add_history(collection, ["James Smith called."] * 40)
    add_texts(
        collection,
        rare="Tunde Oyelaran called.",
        shared="Lena Marchetti called.",
        dated="Karen Watkins, DOB 02/17/1984, called.",
        undated="Karen Watkins called.",
    )
    collection.set_population(FULL_POPULATION)
    assert find_grades(collection, "name:Tunde Oyelaran") == {"rare": Grade.MATCH}
    assert find_grades(collection, "name:Karen Watkins & birth_date:1984-02-17") == {
        "dated": Grade.MATCH
    }
    reply = search_subjects(collection, "name:Lena Marchetti")
    assert (reply["subject_grades"][0], get_text(reply)) == (
        Grade.POSSIBLE,
        "Lena Marchetti called.",
    )
    for name, record_count in ("James Smith", 10), ("L. Marchetti", 1):
        reply = search_subjects(collection, f"name:{name}")
        assert reply["subject_grades"][0] == Grade.POSSIBLE
        assert reply["subject_reasons"][0] & Reason.COMMON_NAME
        assert reply["subject_record_counts"][0] == record_count
        assert reply["kinds"][0].tolist() == [PassageKind.COMMON_NAME, 0, 0]
        assert not reply["texts"].any()


def test_newer_namesakes_do_not_displace_the_subject(collection):
    texts = ["James Smith, DOB 09/30/1951, called.", "James Smith called."] * 700
    add_history(collection, ["Jim Smith, DOB 02/17/1984, called.", *texts])
    collection.set_population(FULL_POPULATION // 10)
    assert find_ids(collection, "", ["name:James Smith & birth_date:1984-02-17"]) == ["0"]


def test_large_silo_samples_a_common_name_but_still_finds_its_birth_date(collection, monkeypatch):
    monkeypatch.setattr(merging, "choose_merge", lambda sizes, is_idle: [])
    add_texts(collection, subject=f"James Smith called. {FILLER * 99}His DOB is 02/17/1984.")
    add_history(collection, ["J. Smith called."] * 30)
    collection.set_population(FULL_POPULATION // 10)
    assert find_ids(collection, "", ["name:James Smith & birth_date:1984-02-17"]) == ["subject"]
    reply = search_subjects(collection, "name:James Smith")
    assert (get_document_ids(collection, reply), reply["record_counts"][0]) == (["29"], 10)
    add_history(collection, ["James Ruiz, Ana Smith called."] * 30)
    assert find_ids(collection, "", ["name:James Smith"]) == ["subject"]


def test_typing_error_reaches_a_frequent_mention(collection):
    add_history(collection, ["Tunde Smith paid.", "Tunde paid late."] * 1100)
    assert find_ids(collection, "", ["person:Tunde Smiht"], top_k=2) == ["2198", "2196"]
    assert not find_ids(collection, "", ["person:Tunde Laate"])


def test_range_finds_its_address_among_many_neighbours(collection):
    add_history(collection, ["Login from 203.0.113.7.", *["Login from 203.0.113.207."] * 2000])
    assert find_ids(collection, "", ["ip_range:203.0.113.0/25"]) == ["0"]


@pytest.mark.parametrize("record_count", [6, 200])
def test_newest_and_most_relevant_records_are_cited(collection, record_count):
    texts = [
        "Account 5501288170 is still open.",
        *["Account 5501288170 paid."] * (record_count - 2),
    ]
    add_history(collection, [*texts, "Account 5501288170 was closed for cause."])
    reply = search_subjects(collection, "account:5501288170", words="open")
    assert get_document_ids(collection, reply) == [
        str(record_count - 1),
        str(record_count - 2),
        "0",
    ]
    assert reply["record_counts"][0] == reply["subject_record_counts"][0] == min(record_count, 10)


def test_newest_record_is_cited_in_a_variant_spelling(collection):
    add_history(collection, [*["Tunde Oyelaran paid."] * 200, "Tunde Oyeleran was arrested."])
    assert find_ids(collection, "", ["name:Tunde Oyelaran"], top_k=3) == ["200", "199", "198"]


def test_top_passages_cover_subjects_and_grades_cover_the_rest(collection):
    add_history(collection, ["The heron left.", "The otter left.", *["The falcon mule paid."] * 20])
    plan = create_plan("mule", ["falcon", "heron", *["zebra"] * 61, "otter"])
    assert get_document_ids(collection, search_plans(collection, [plan])) == ["21", "1", "0"]
    reply = search_plans(collection, [plan], top_k=1)
    assert reply["subject_grades"].nonzero()[0].tolist() == [0, 1, 63]
    assert reply["passage_grades"][0].nonzero()[0].tolist() == [0]


def test_pages_list_the_subjects_records_and_then_the_patterns(collection):
    add_history(collection, ['The wire memo said "blue heron".'] * 4 + ["Wire memo fraud."] * 4)
    options = {"top_k": 3, "is_ranking_only": False}
    pages = [
        find_ids(collection, "wire memo fraud", ["blue heron"], page=page, **options)
        for page in (1, 2, 3, 4)
    ]
    assert pages == [["3", "2", "1"], ["0", "4", "5"], ["6", "7"], []]


def test_match_only_silo_gives_no_spelling_and_searches_no_fragment(tmp_path):
    subjects = ["name:Lena Marchetti", "blue heron", "prefix:550128", "name:Marchetti & -red fox"]
    with open_collection(tmp_path, is_quoting=False) as collection:
        collection.set_population(10_000)
        add_texts(collection, hit='Lena Marcheti wrote "blue heron" on account 5501288170.')
        reply = search_subjects(collection, *subjects)
    assert reply["subject_grades"].tolist() == [Grade.MATCH, 0, 0, 0]
    assert reply["subject_omissions"].tolist() == [0, *[Omission.DISCLOSURE_MODE] * 3]
    assert not reply["subject_spellings"].any() and not reply["texts"].any()
    with open_collection(tmp_path) as collection:
        collection.set_population(10_000)
        reply = search_subjects(collection, *subjects)
    assert reply["subject_spellings"][0].tobytes().rstrip(b"\0") == b"Lena Marcheti"
    assert reply["subject_reasons"][0] == Reason.VARIANT_SPELLING


@pytest.mark.parametrize(
    ("question", "holder", "other"),
    [
        ("KH0660845", "Linked passport: KH0660845.", "Linked passport: KH0660846."),
        ("ZQ/8118/FD/120", "Reference ZQ-8118-FD-120.", "Reference ZQ/8128/FD/120."),
    ],
)
def test_unlabelled_code_finds_only_its_holder(collection, question, holder, other):
    add_texts(collection, holder=holder, other=other)
    assert find_ids(collection, "", plans.create_plan(parse_question(question)).subjects) == [
        "holder"
    ]


def test_established_name_is_no_typing_error(collection, monkeypatch):
    monkeypatch.setattr(merging, "choose_merge", lambda sizes, is_idle: [])
    subject = "name:Tavira Okolanti"
    add_texts(collection, holder="Tavira Okolanti paid.", variant="Tavira Okalanti, DOB 2/17/84.")
    add_texts(collection, repeated="OKALANTI, TAVIRA paid.", bare="Ms. Okalanti paid.")
    add_texts(collection, withheld="We filed a SAR on Doreso Okalanti.")
    expected = dict.fromkeys(["holder", "variant", "repeated"], Grade.MATCH)
    assert find_grades(collection, subject) == expected
    add_texts(collection, other="Doreso Okalanti paid.")
    demoted = dict.fromkeys(["variant", "repeated"], Grade.POSSIBLE)
    assert find_grades(collection, subject) == expected | demoted
    assert find_grades(collection, f"{subject} & birth_date:1984-02-17")["variant"] == Grade.MATCH
    collection.retract_documents(["other"])
    assert find_grades(collection, subject) == expected


@pytest.mark.parametrize("subject", ["name:Tunde Oyelaran", "account:5501288170"])
def test_pages_of_one_day_cite_each_record_once_beside_other_imports(collection, subject):
    created_at, verbs = datetime(2025, 1, 1, tzinfo=UTC), ["wired", "paid", "left"]
    for index in range(14):
        text = f"Tunde Oyelaran, account 5501288170, {verbs[index % 3]}."
        collection.add_documents([Document(str(index), text, created_at=created_at)])
    cited_ids = []
    for page in range(1, 6):
        cited_ids += find_ids(collection, "wired paid", [subject], top_k=3, page=page)
        add_texts(collection, **{f"other{page}-{i}": verbs[page % 2] for i in range(10 * page)})
        collection.compact()
    assert sorted(map(int, cited_ids)) == list(range(14))


def test_name_in_many_contexts_is_found_within_the_work_limit(collection, monkeypatch):
    monkeypatch.setattr("fedanswer.member.index.search.BASE_WORK_LIMIT", 500_000)
    names = ["".join(Random(day).choices("bcdfgklmnpr", k=8)).title() for day in range(3000)]
    add_history(collection, [f"Paid {name}, Orvanta Freight LLC." for name in names])
    reply = search_subjects(collection, "name:Orvanta Freight LLC")
    assert get_document_ids(collection, reply) == ["2999", "2998", "2997"]
    assert not reply["subject_omissions"].any()


@pytest.mark.parametrize(
    "template",
    [
        *[f"{kind}:{{}} checks" for kind in ("name", "person", "organization", "identifier")],
        *[f"{kind}:{{}}" for kind in ("name", "identifier", "account", "phone", "address")],
        "name:Marchetti {}",
        "account:5501288170 & -name:{} checks",
        "account:5501288170 & -identifier:{}",
        *[f"{kind}:{{}}" for kind in ("card", "tax_id", "identity_document", "amount")],
        "account:5501288170 & routing_number:{}",
        "account:5501288170 & -birth_date:{}",
    ],
)
def test_match_only_silo_confirms_no_free_text(tmp_path, template):
    text = "Account 5501288170: Marchetti forged checks."
    with open_collection(tmp_path, is_quoting=False) as collection:
        add_texts(collection, note=text, memo=text.upper())
        right, wrong = (
            search_subjects(collection, template.format(w)) for w in ("forged", "mailed")
        )
    assert right == wrong


@pytest.mark.parametrize("kind", ["name", "organization", "phrase", "identifier", "address"])
def test_exclusion_does_not_confirm_the_digits_of_a_masked_card(collection, kind):
    add_texts(collection, note="Tunde Oyelaran gave card 4539 1488 0343 6467 PIN Holdings LLC.")
    for value in "6467 PIN", "6467 PIN Holdings LLC", "card 6467":
        assert find_ids(collection, "", [f"name:Tunde Oyelaran & -{kind}:{value}"]) == ["note"]


def count_calls(function):
    """Count the calls of Python and C functions. Each system call of a search is one of these."""
    counts = Counter()

    def record_call(frame, event, callee):
        counts[callee.__qualname__ if event == "c_call" else frame.f_code.co_name] += (
            "call" in event
        )

    function()
    with profile_calls(record_call):
        function()
    return counts


def test_calls_of_a_batch_do_not_grow_with_segments_or_candidates(collection, monkeypatch):
    monkeypatch.setattr(merging, "choose_merge", lambda sizes, is_idle: [])
    monkeypatch.setattr("fedanswer.member.storage.importing.COMPRESSION_THRESHOLD_BYTES", 0)
    random, results = Random(0), []
    batch = [kernels.generate_plan(random) for _ in range(20)]
    for segment_count, document_count in (1, 2), (12, 100):
        for index in range(segment_count):
            collection.add_documents(
                kernels.generate_documents(random, document_count, f"{index}-")
            )
        finding_count = (search_plans(collection, batch)["subject_grades"] != 0).sum()
        results.append((finding_count, count_calls(lambda: search_plans(collection, batch))))
    (few_findings, few_calls), (many_findings, many_calls) = results
    assert many_findings > few_findings and many_calls == few_calls


def test_replies_do_not_depend_on_segments(tmp_path):
    assert kernels.compare_segmentations(tmp_path, seed=0, batch_count=30) > 100
