"""A box stays with its own option, and struck text is not presented as current."""

import re
from itertools import combinations, product

import pytest

from fedanswer.common.protocol.document import Document
from fedanswer.member.compat.row_text import normalize_words
from fedanswer.member.disclosure import disclose_document
from tests.answering.support import grade_record
from tests.importers.test_markup import write_docx_xml

OPTIONS = ["Romance scam", "Check washing", "Account takeover"]
LAYOUTS = [
    "<label>{box} {option}</label> ",
    "<label>{option} {box}</label> ",
    "{box} {option} ",
    "{option} {box} ",
    "{box}<label for={id}>{option}</label>",
    "<label for={id}>{option}</label>{box}",
    "{box} {option}<br>",
    "{option}: {box}<br>",
    "<div>{box} {option}</div>",
]


@pytest.mark.parametrize(("layout", "checked_index"), [*product(LAYOUTS, range(len(OPTIONS)))])
def test_only_the_checked_option_matches(read_file, layout, checked_index):
    boxes = [f"<input type=checkbox id=b{i}{' checked' * (i == checked_index)}>" for i in range(3)]
    items = [layout.format(box=boxes[i], option=OPTIONS[i], id=f"b{i}") for i in range(3)]
    [document], _ = read_file("a.html", f"<div>Type: {''.join(items)}</div>")
    text = disclose_document(document).text
    assert re.findall(r"\[(.)\]", text) == ["x" if i == checked_index else " " for i in range(3)]
    matches = [option for option in OPTIONS if grade_record(text, option.lower()) == "match"]
    assert matches == [OPTIONS[checked_index]], text


@pytest.mark.parametrize("gap", ["  ", "\t"])
@pytest.mark.parametrize("label", ["Type:", "Reason"])
def test_labeled_list_of_boxes_is_no_table(label, gap):
    items = [f"{gap}[{mark}]{gap}{option}" for mark, option in zip("x  ", OPTIONS, strict=True)]
    text = disclose_document(Document("1", label + "\n".join(items))).text
    assert text.split() == f"{label}{''.join(items)}".split()


@pytest.mark.parametrize(
    ("markup", "expected"),
    [
        ("Status: <s>Confirmed mule</s> pending", "Status: Confirmed mule [struck out] pending"),
        ("Fraud: <del>No</del><ins>Yes</ins>", "Fraud: No [struck out]Yes"),
        (
            "<span style='text-decoration:line-through'>He <b>lied</b>. Close it.</span> Cleared.",
            "He lied [struck out]. Close it [struck out]. Cleared.",
        ),
    ],
)
def test_struck_html_is_marked(read_file, markup, expected):
    [document], _ = read_file("a.html", f"<p>{markup}</p>")
    assert disclose_document(document).text == expected


@pytest.mark.parametrize(
    ("properties", "mark"),
    [
        ("<w:strike/>", " [struck out]"),
        ("<w:dstrike/>", " [struck out]"),
        ('<w:strike w:val="0"/>', ""),
    ],
)
def test_struck_run_of_a_word_document_is_marked(read_file, properties, mark):
    runs = [("", "Status: "), (properties, "Confirmed "), (properties, "mule"), ("", " pending")]
    xml = "".join(
        f'<w:r><w:rPr>{each}</w:rPr><w:t xml:space="preserve">{text}</w:t></w:r>'
        for each, text in runs
    )
    [document], _ = read_file("a.docx", write_docx_xml(f"<w:p>{xml}</w:p>"))
    assert document.text.endswith(f"Status: Confirmed mule{mark} pending")


@pytest.mark.parametrize(
    ("markup", "earlier_text"),
    [
        ("Status: <s>Confirmed mule.</s> pending", "Status: Confirmed mule. pending"),
        ("Fraud: <del>No</del><ins>Yes</ins>", "Fraud: NoYes"),
        ("Account <del>77310045</del><ins>5501288170</ins>", "Account 77310045 5501288170"),
        ("<input type=radio> Mule <input type=radio checked> Victim", "[ ]; Mule: [x]; Victim"),
    ],
)
def test_page_has_the_words_by_which_release_0_5_0_retracted_it(read_file, markup, earlier_text):
    [document], _ = read_file("a.html", f"<p>{markup}</p>")
    assert normalize_words(document.text) == normalize_words(earlier_text)


@pytest.mark.parametrize(
    "text",
    [
        "The SAR names Mr. Omar Diaz and his account 4402918837. Account closed.",
        'Fine. He said "we filed a SAR." Sent to John A. Whitfield at 418 N. Main St. today.',
        "We filed a SAR on<br>Omar Diaz. Account closed.",
    ],
)
def test_struck_sentences_are_withheld_and_masked_as_plain_ones(read_file, text):
    [plain], _ = read_file("a.html", f"<p>{text}</p>")
    expected = disclose_document(plain).text
    starts = [0, *(match.end() for match in re.finditer(r"\. ", text))]
    for start, end in combinations([*starts, len(text)], 2):
        markup = f"<p>{text[:start]}<s>{text[start:end]}</s>{text[end:]}</p>"
        [document], _ = read_file("a.html", markup)
        disclosed = disclose_document(document).text
        assert disclosed.replace(" [struck out]", "") == expected, markup
        assert ". [struck out] Sent" not in disclosed


def test_struck_name_with_an_initial_is_found(read_file):
    [document], _ = read_file("a.html", "<p>Payee: <s>Ignatius A. Whitfield</s> unknown</p>")
    assert grade_record(document.text, "Ignatius Whitfield")


@pytest.mark.parametrize(
    ("name", "item"),
    [
        ("a.html", "<li><input type=checkbox{checked}> {option}</li>"),
        ("a.txt", "[{mark}]  {option}\n"),
        ("a.txt", "[{mark}]\t{option}\n"),
    ],
)
def test_checklist_is_no_table(read_file, name, item):
    items = [
        item.format(checked=" checked", mark="x", option="Closed account"),
        item.format(checked="", mark=" ", option="Call customer"),
    ]
    [document], _ = read_file(name, "".join(items))
    text = disclose_document(document).text
    assert text.replace("\n", " ") == "[x] Closed account [ ] Call customer"


def test_box_does_not_separate_a_secret_from_its_label(read_file):
    markup = "<p>Verbal password <input type=checkbox checked> <input value=Tulip></p>"
    [document], _ = read_file("a.html", markup)
    assert disclose_document(document).text == "Verbal password: ****"


@pytest.mark.parametrize("label", ["Restricted", "Privileged", "Do not share"])
@pytest.mark.parametrize(
    ("value", "is_restricted"),
    [
        ("<s>No</s> Yes", True),
        ("<del>No</del><ins>Yes</ins>", True),
        ("Yes / <s>No</s>", True),
        ("<s>Yes</s> / No", False),
    ],
)
def test_corrected_flag_restricts_its_file(read_file, label, value, is_restricted):
    [document], _ = read_file("a.html", f"<p>{label}: {value}</p><p>Omar Diaz is a mule.</p>")
    assert document.is_restricted == is_restricted
