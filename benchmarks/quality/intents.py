"""Close intents: CLINC150's utterances state the same matter in many people's words."""

from collections import defaultdict
from pathlib import Path
from random import Random

from benchmarks.quality.cases import Case, Dataset, Split
from benchmarks.quality.public import load_many_complaints, read_csv_rows
from fedanswer.common.protocol.document import Document

# The banking and work domains. Those of credit cards, travel and cars are for tuning.
HELD_OUT_INTENTS = """
    account_blocked balance bill_balance bill_due freeze_account interest_rate min_payment
    order_checks pay_bill pin_change report_fraud routing spending_history transactions transfer
    direct_deposit income insurance insurance_change meeting_schedule next_holiday payday
    pto_balance pto_request pto_request_status pto_used rollover_401k schedule_meeting taxes w2
"""
ABSENT_INTENT_SHARE = 0.15
HOLDERS_PER_INTENT = 7


def load_utterances(path: Path, split: Split) -> dict[str, list[str]]:
    """Return the utterances of each intent of `split`."""
    utterances, held_out_intents = defaultdict(list), HELD_OUT_INTENTS.split()
    for row in read_csv_rows(path):
        if (row["category"] in held_out_intents) == (split == "held-out"):
            utterances[row["category"]].append(row["text"])
    return utterances


def build_intent_dataset(
    data_directory: Path,
    split: Split,
    silo_count: int,
    record_count: int = 18,
    complaint_count: int = 50,
) -> Dataset:
    """Return silos of `complaint_count` complaints, and `record_count` utterances an intent."""
    random = Random(f"{split}/{record_count}/{complaint_count}")
    records = load_utterances(data_directory / "clinc150/train.csv", split)
    complaints = random.sample(load_many_complaints(data_directory), complaint_count * silo_count)
    silos, cases = [complaints[index::silo_count] for index in range(silo_count)], []
    absent_intents = random.sample(list(records), round(ABSENT_INTENT_SHARE * len(records)))
    for intent, texts in load_utterances(data_directory / "clinc150/test.csv", split).items():
        holder_count = 0 if intent in absent_intents else min(HOLDERS_PER_INTENT, silo_count // 3)
        holders = random.sample(range(silo_count), holder_count)
        for index in holders:
            silos[index] += random.sample(records[intent], record_count)
        kind = "intent" if holders else "absent_intent"
        cases += [Case(kind, f"Has anyone seen this: {text}", frozenset(holders)) for text in texts]
    documents = [[Document(str(index), text) for index, text in enumerate(silo)] for silo in silos]
    return Dataset(documents, cases)
