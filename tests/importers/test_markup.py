"""HTML, Word and e-mail give what their reader sees, and name what they cannot give."""

import copy
import io
from datetime import date

import pytest
from docx.enum.style import WD_STYLE_TYPE
from docx.oxml import parse_xml
from docx.oxml.ns import nsdecls
from docx.shared import Inches
from PIL import Image

from tests.importers.writers import create_mail, draw_pdf, serialize, write_docx, write_xlsx

TEXT = "Funds went to account 71100050."
CONCEALING_STYLES = [
    "transform: scale(0)", "clip-path: inset(100%)", "position: absolute; clip: rect(0, 0, 0, 0)",
    "content-visibility: hidden", "-webkit-text-fill-color: transparent", "color: hsl(0 0% 100%)",
    "color: rgb(0 0 0 / 0)", "background: rgb(0 0 0)", "filter: opacity(0)", "opacity: 0.01",
    "font-size: 0.01px", "max-height: 0; overflow-y: hidden", "max-height: 0; overflow: clip",
    "transform: translateX(-9999px)", "-webkit-text-security: disc",
    "position: absolute; left: -200px",
]  # fmt: skip
SHOWING_STYLES = [
    "position: relative; top: -100px", "transform: scale(0.8)", "transform: translateX(-50%)",
    "clip: rect(0, 0, 0, 0)", "clip-path: inset(5%)", "opacity: 0.1", "filter: opacity(0.5)",
    "transform: scale(0); animation: pop 1s forwards", "margin-top: -120px",
    "display: table-cell; max-width: 0; overflow: hidden", "flex: 1; width: 0; overflow-x: hidden",
    "background: rgb(0 51 102); color: rgb(255 255 255)", "background: oklch(0.3 0 0); color: #fff",
    "background: linear-gradient(red, blue); -webkit-text-fill-color: transparent",
    "color-scheme: dark; color: #eee", "font-size: 0.5em", "color: rgb(none 0 0)",
]  # fmt: skip


@pytest.mark.parametrize(
    "markup",
    [
        "<p hidden>CANARY</p>",
        '<div style="DISPLAY: none !important"><p>CANARY</p></div>',
        '<style>div > .a {visibility: hidden}</style><div><b class="a">CANARY</b></div>',
        '<span style="background: #000">CANARY</span>',
        '<font color="white">CANARY</font>',
        '<p style="font-size: 0px">CANARY</p>',
        '<input type="hidden" value="CANARY"><input type="password" value="CANARY">',
        '<p style="visibility:hidden"><input value="CANARY"><a href="http://canary.example"></a>',
        "<!-- CANARY --><template>CANARY</template>",
        "<p popover>CANARY</p>",
        '<table><tr><td bgcolor="000000">CANARY</table>',
        *(f'<p style="{style}">CANARY</p>' for style in CONCEALING_STYLES),
    ],
)
def test_concealed_html_is_not_imported(read_file, markup):
    [document], _ = read_file("a.html", f"<p>{TEXT}</p>{markup}")
    assert document.text == TEXT


@pytest.mark.parametrize(
    ("markup", "expected"),
    [
        ('<a href="https://a.example/b">Pay</a>', "Pay (https://a.example/b)"),
        ('<a href="mailto:a@b.example">a@b.example</a> <a href="#top">Up</a>', "a@b.example Up"),
        ("<html><body></body></html><p>After</p>", "After"),
        *((f'<p style="{style}">Shown</p>', "Shown") for style in SHOWING_STYLES),
        ("<body bgcolor=black text=white>Light", "Light"),
        ('<b style="clip-path: inset(50%)">PIN</b> <input value="7294">', "PIN: 7294;"),
        ("<div>" * 1500 + "Deep", "Deep"),
        ('<p style="background: navy; color: white">Light</p>', "Light"),
        ('<div style="font-size: 0"><p style="font-size: 9pt">Sized</p></div>', "Sized"),
        ('<label>PIN</label> <input value="7294">', "PIN: 7294;"),
        ("<div><span>PIN</span><span>7294</span></div>", "PIN: 7294"),
        ("<div>Password</div><div>tulip</div>", "Password: tulip."),
        ("<dl><dt>Name<dd>Ana<dt>PIN<dd>7294</dl>", "Name: Ana; PIN: 7294."),
        (
            "<table><td>4 May<br>2026<td>Paid to Ana<br>Ruiz.</table>",
            "4 May 2026; Paid to Ana Ruiz.",
        ),
        (b'<meta charset="windows-1252">Zo\xeb', "Zoë"),
    ],
    ids=lambda value: repr(value)[:30],
)
def test_html_text(read_file, markup, expected):
    [document], rejections = read_file("a.html", markup)
    assert (document.text, rejections) == (expected, [])


def write_docx_xml(content):
    def add_content(document):
        document.styles.add_style("Secret", WD_STYLE_TYPE.CHARACTER).font.hidden = True
        for element in parse_xml(f"<w:body {nsdecls('w')}>{content}</w:body>"):
            document.element.body.insert(1, copy.deepcopy(element))

    return write_docx([TEXT], add_content)


@pytest.mark.parametrize(
    "properties",
    [
        "<w:vanish/>",
        '<w:rStyle w:val="Secret"/>',
        '<w:highlight w:val="black"/>',
        '<w:shd w:val="clear" w:fill="000000"/>',
        '<w:color w:val="FFFFFF"/>',
    ],
)
def test_concealed_and_deleted_word_text_is_not_imported(read_file, properties):
    run = f"<w:r><w:rPr>{properties}</w:rPr><w:t>CANARY</w:t></w:r>"
    deletion = "<w:moveFrom><w:r><w:t>CANARY</w:t></w:r></w:moveFrom>"
    [document], _ = read_file("a.docx", write_docx_xml(f"<w:p>{run}{deletion}</w:p>"))
    assert document.text == TEXT


def test_word_comments_and_endnotes_are_read(read_file):
    def add_notes(document):
        from docx.opc.packuri import PackURI
        from docx.opc.part import Part

        document.add_comment(document.paragraphs[0].runs, "A comment.")
        note = '<w:endnote w:id="2"><w:p><w:r><w:t>An endnote.</w:t></w:r></w:p></w:endnote>'
        xml = f"<w:endnotes {nsdecls('w')}>{note}</w:endnotes>".encode()
        part = Part(PackURI("/word/endnotes.xml"), "application/xml", xml, document.part.package)
        namespace = "http://schemas.openxmlformats.org/officeDocument/2006/relationships"
        document.part.relate_to(part, f"{namespace}/endnotes")

    [document], rejections = read_file("a.docx", write_docx([TEXT], add_notes))
    assert (set(document.text.split("\n\n")), rejections) == (
        {TEXT, "A comment.", "An endnote."},
        [],
    )


def write_docx_scan():
    image = io.BytesIO(serialize(lambda buffer: Image.new("L", (8, 11)).save(buffer, "PNG")))
    return write_docx([TEXT], lambda document: document.add_picture(image, Inches(6)))


UNREAD_PARTS = {
    "chunk.docx": lambda: write_docx_xml("<w:altChunk/>"),
    "object.docx": lambda: write_docx_xml("<w:p><w:r><w:object/></w:r></w:p>"),
    "scan.docx": write_docx_scan,
    "frame.html": lambda: f'<p>{TEXT}</p><iframe src="CANARY.html"></iframe>',
    "a.eml": lambda: bytes(create_mail(TEXT, attachments={"CANARY.tif": b"CANARY"})),
}


@pytest.mark.parametrize("name", UNREAD_PARTS)
def test_unread_part_is_named_and_the_rest_is_imported(read_file, name):
    [document], [_] = read_file(name, UNREAD_PARTS[name]())
    assert document.text == TEXT


def create_forwarded_mail():
    (inner := create_mail())["From"] = "account-71100050@a.example"
    (message := create_mail()).add_attachment(inner)
    return message


MESSAGES = {
    "plain stub": lambda: create_mail("View this message as HTML.", f"<p>{TEXT}</p>"),
    "HTML stub": lambda: create_mail(TEXT, "<p>See the text.</p>"),
    "forwarded sender": create_forwarded_mail,
    "PDF": lambda: create_mail(attachments={"a.pdf": draw_pdf([(72, 700, TEXT)])}),
    "Word": lambda: create_mail(attachments={"a.docx": write_docx([TEXT])}),
    "xlsx": lambda: create_mail(attachments={"a.xlsx": write_xlsx([["Payee"], ["71100050"]])}),
    "other column": lambda: create_mail(attachments={"a.csv": "id,text,DDA\n1,Paid,71100050"}),
    **{
        name: lambda name=name: f"Content-Type: text/plain; charset={name}\n\n{TEXT}".encode()
        for name in ("unknown-8bit", "iso-8859-8-i", "windows-874", "x-mac-roman")
    },
}


@pytest.mark.parametrize("name", MESSAGES)
def test_every_part_of_a_message_is_read(read_file, name):
    [document], rejections = read_file("a.eml", bytes(MESSAGES[name]()))
    assert (document.text.count("71100050"), rejections) == (1, [])


@pytest.mark.parametrize("line_end", [b"\r\n", b"\r", b" \n"])
@pytest.mark.parametrize("encoding", ["base64", "quoted-printable"])
def test_message_is_decoded_whatever_its_line_ends(read_file, line_end, encoding):
    (message := create_mail()).set_content(text := " ".join([TEXT] * 6), cte=encoding)
    content = bytes(message).replace(b"\n", line_end).replace(b"\n \n", b"\n\n")
    assert read_file("a.eml", content)[0][0].text == text


def test_plain_alternative_does_not_reveal_concealed_html(read_file):
    message = create_mail(f"{TEXT}\n\nCANARY", f"<p>{TEXT}</p><p hidden>CANARY</p>")
    assert read_file("a.eml", bytes(message))[0][0].text == TEXT


def test_unescaped_from_line_stays_in_its_message(read_file):
    body = "Summary.\n\nFrom account 71100050 at 10:15 in 2026 he sent wires.\nNote: both left."
    message = f"From - Tue Mar 31 17:30 2026\nDate: 31 Mar 2026 17:30 -0700\n\n{body}\n\n"
    documents, _ = read_file("a.mbox", message * 2)
    assert [(each.text, each.created_at.date()) for each in documents] == [
        (body, date(2026, 3, 31))
    ] * 2


@pytest.mark.parametrize(
    "rule",
    ["b {color: transparent}", "@media screen {b {display: none}}", "b {background: #000 none}"],
)
def test_text_that_a_style_rule_conceals_is_not_imported(read_file, rule):
    [document], _ = read_file("a.html", f"<style>{rule}</style><p>Shown.<b>CANARY</b>")
    assert document.text == "Shown."


@pytest.mark.parametrize(
    ("style", "markup", "is_visible"),
    [
        ("", '<style media="print">p {display: none}</style><p>{}', True),
        ("", '<div style="font-size: 0"><p style="font: bold 14px/1.2 Arial">{}', True),
        ("", '<div style="font-size: 0"><p style="font-size: 1.2em">{}', False),
        (
            "p {display: none} @media screen and (min-width: 600px) {p {display: block}}",
            "<p>{}",
            True,
        ),
        ("@media (max-width: 30em), print {p {display: none}}", "<p>{}", True),
        ("@media (width >= 1px) {p {display: none}}", "<p>{}", False),
        (".a.b {display: block} .a, #c {display: none}", '<p class="a b">{}', True),
        (":root {--ink: #fff} p {background: #000; color: var(--ink)}", "<p>{}", True),
        (":root {--ink: #fff} p {color: var(--other, var(--ink))}", "<p>{}", False),
        ("p {background: #121212; color: rgba(255, 255, 255, .87)}", "<p>{}", True),
        ("p {color: rgba(0, 0, 0, 0.01)}", "<p>{}", False),
        ("", '<p style="margin: 0 0 0 108pt; text-indent: -108.0pt">{}', True),
        ("", '<p style="text-indent: -9999px">{}', False),
        ("", '<p style="mso-hide: all">{}', True),
        ("p {display: none !important}", '<p style="display: block">{}', False),
        ("", "<dialog>{}</dialog>", False),
        ("", "<dialog open>{}</dialog>", True),
    ],
)
def test_html_text_is_imported_if_a_desktop_browser_shows_it(read_file, style, markup, is_visible):
    [document], _ = read_file(
        "a.html", f"<style>{style}</style><h1>Referral</h1>{markup.replace('{}', TEXT)}"
    )
    assert (TEXT in document.text) == is_visible


SUPERSCRIPT = '<w:r><w:rPr><w:vertAlign w:val="superscript"/></w:rPr><w:t>1</w:t></w:r>'


@pytest.mark.parametrize(
    ("name", "create_content"),
    [
        ("a.html", lambda: "<p>On the 1<sup>st</sup> to <b>7110</b>0061<sup>1</sup>"),
        ("a.html", lambda: '<p style="display: flex"><i>On the 1st to 71100061</i><i>1</i>'),
        (
            "a.docx",
            lambda: write_docx_xml(
                f"<w:p><w:r><w:t>On the 1st to 71100061</w:t></w:r>{SUPERSCRIPT}</w:p>"
            ),
        ),
    ],
)
def test_numbers_that_are_drawn_apart_are_not_joined(read_file, name, create_content):
    assert read_file(name, create_content())[0][0].text.endswith("On the 1st to 71100061 1")


def test_chosen_entry_of_a_word_drop_down_field_is_read(read_file):
    entries = '<w:result w:val="1"/><w:listEntry w:val="CANARY"/><w:listEntry w:val="71100061"/>'
    field = f"<w:fldChar><w:ffData><w:ddList>{entries}</w:ddList></w:ffData></w:fldChar>"
    [document], _ = read_file(
        "a.docx", write_docx_xml(f"<w:p><w:r><w:t>Payee:</w:t>{field}</w:r></w:p>")
    )
    assert document.text.endswith("Payee: 71100061")


@pytest.mark.parametrize(("width", "rejection_count"), [("468pt", 1), ("1in", 0)])
def test_large_vml_picture_is_named(read_file, width, rejection_count):
    attributes = f'xmlns="urn:schemas-microsoft-com:vml" style="width:{width};height:612pt"'
    shape = f"<shape {attributes}><imagedata/></shape>"
    _, rejections = read_file(
        "a.docx", write_docx_xml(f"<w:p><w:r><w:pict>{shape}</w:pict></w:r></w:p>")
    )
    assert len(rejections) == rejection_count


def test_word_text_without_a_fill_is_not_imported(read_file):
    fill = f"<w14:textFill {nsdecls('w14')}><w14:noFill/></w14:textFill>"
    [document], _ = read_file(
        "a.docx", write_docx_xml(f"<w:p><w:r><w:rPr>{fill}</w:rPr><w:t>CANARY</w:t></w:r></w:p>")
    )
    assert document.text == TEXT


@pytest.mark.parametrize(
    ("rules", "box"),
    [
        ('b::after {content: ""; position: absolute; inset: 0; background: black}', ""),
        ("b:before {content: ''; position: absolute; width: 100%; height: 1em} "
         "b:before {background: #fff}", ""),
        ("i {position: absolute; width: 90px; height: 18px; background-color: #111}", "<i></i>"),
        ("i {position: fixed; width: 90px; height: 18px; background: black}", "<i></i>"),
        ("i {position: fixed; inset: 0; background: black}", "<i></i>"),
        (":root {--a: #000} i {position: absolute; background: var(--a)}", "<i>[REDACTED]</i>"),
        ("div {position: relative; top: -20px; width: 6em; height: 20px; background: black}",
         "<div></div>"),
    ],
)  # fmt: skip
def test_text_below_a_positioned_cover_is_not_imported(read_file, rules, box):
    markup = f"<style>b {{position: relative}} {rules}</style><p>{TEXT}<p><b>CANARY</b>{box}"
    documents, [rejection] = read_file("a.html", markup)
    assert (documents, rejection.code) == ([], "ambiguous_layout")
    assert "PDF" in rejection.cause


@pytest.mark.parametrize(
    ("rules", "box"),
    [
        ("nav {position: fixed; top: 0; width: 100%; height: 40px}", "<nav>Cases</nav>"),
        ("nav {position: fixed; width: 100%; height: 60px}", "<nav><img src=logo.png></nav>"),
        ("p::before {content: ''; position: absolute; width: 12px; height: 12px}", ""),
        ("p::before {content: ''; position: absolute; left: 0; right: 0; height: 2px}", ""),
        ("p::before {content: ''; position: absolute; inset: 0; z-index: -1}", ""),
        ("nav {position: fixed; inset: 0; display: none}", "<nav></nav>"),
        ("nav {position: fixed; inset: 0; background: rgba(0, 0, 0, .3)}", "<nav></nav>"),
    ],
)
def test_positioned_banner_or_decoration_is_no_cover(read_file, rules, box):
    markup = f"<style>nav, p::before {{background: navy}} {rules}</style><p>{TEXT}</p>{box}"
    [document], [] = read_file("a.html", markup)
    assert TEXT in document.text
