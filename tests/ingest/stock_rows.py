"""The sources of the model test in which several customers' rows have one text."""

from collections import Counter
from itertools import count

from fedanswer.common.protocol.document import Document, Field
from tests.ingest.copy_forms import FIRST_FORM_NUMBER
from tests.ingest.exports import ROW_LABEL, Record, parse_record
from tests.ingest.test_earlier_retractions import store_as_earlier_release
from tests.ingest.test_lifting import format_rows

FIRST_NUMBER = 5000  # The other sources' records have lower ones.
UPGRADED_ID = "dispute-1"


class StockRowHistory:
    """`summaries` has the bare texts, and `disputes` each of them with several accounts.

    A retracted summary withholds its disputes, which only their own retraction removes.
    """

    def __init__(self, machine, directory, random, counts):
        self.machine, self.random, self.counts = machine, random, counts
        self.directory, self.numbers = directory, count(FIRST_NUMBER)
        self.summaries, self.disputes, self.withheld_accounts = set(), {}, set()
        self.upgraded_rows = []

    @property
    def has_withheld_rows(self):
        return bool(self.withheld_accounts or self.upgraded_rows)

    def store_earlier_release(self, retracted_record):
        """Release 0.5.0 stored a key whose text is that of a row that 0.4.0 had retracted."""
        text, fields = f"{ROW_LABEL}\n\n{retracted_record.text}", (Field("Account", "48392011"),)
        row = Document(UPGRADED_ID, text, fields=fields, source="upgraded", identity="key")
        store_as_earlier_release(self.machine, [row], row.source)
        self.machine.record_imports()
        self.upgraded_rows = [Document(row.id, text, fields=fields, identity="key")]
        assert UPGRADED_ID in self.machine.read_documents()

    def import_table(self, source, **options):
        rows = [{"id": f"S-{n}", "Notes": Record(n, n).text} for n in sorted(self.summaries)]
        if source == "disputes":
            rows = [{"Notes": d.text, "Account": str(n)} for n, d in self.disputes.items()]
        if rows:
            (path := self.directory / f"{source}.csv").write_text(format_rows("csv", *rows))
            self.machine.import_path(path, source=source, mode="append", **options)
            assert self.machine.rejected_count == 0

    def run_step(self):
        steps = self.add_text, self.retract_summary, self.import_disputes, self.confirm_disputes
        if self.random.random() < 0.25:
            self.random.choice(steps if self.summaries else (steps[0], *steps[2:]))()

    def add_text(self):
        self.summaries.add(number := next(self.numbers))
        for index in range(self.random.randint(1, 3)):
            self.disputes[48_000_000 + 10 * number + index] = Record(number, number)
        for source in self.random.sample(["summaries", "disputes"], 2):
            self.import_table(source)

    def retract_summary(self):
        self.summaries.remove(number := self.random.choice(sorted(self.summaries)))
        self.machine.retract_documents([f"S-{number}"])
        self.withheld_accounts |= {n for n, d in self.disputes.items() if d.number == number}
        assert self.machine.has_stale_source

    def import_disputes(self):
        self.import_table("disputes")

    def confirm_disputes(self):
        self.import_table("disputes")
        self.check_documents()
        self.import_table("disputes", confirms_new_rows=True)
        self.counts["released", bool(self.withheld_accounts)] += 1
        self.withheld_accounts.clear()

    def recover_sources(self):
        sources = self.machine.list_missing_source_names()
        for source in sorted(sources & {"summaries", "disputes"}):
            self.import_table(source)
        if "upgraded" in sources:
            self.machine.import_documents("/earlier", self.upgraded_rows, source="upgraded")

    def check_documents(self):
        records = map(parse_record, self.machine.read_texts().values())
        expected = [Record(number, number) for number in self.summaries]
        expected += (d for n, d in self.disputes.items() if n not in self.withheld_accounts)
        records = (d for d in records if FIRST_NUMBER <= d.number < FIRST_FORM_NUMBER)
        assert Counter(records) == Counter(expected)
