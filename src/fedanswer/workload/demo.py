"""A small fictional corpus that a person can read, for `fedanswer demo`."""

from datetime import UTC, datetime, timedelta
from pathlib import Path
from random import Random

from fedanswer.common.protocol.document import Document
from fedanswer.workload.corpus import write_documents

DEMO_MEMBER = "alder-bank"
DEMO_QUESTION = "Which other members have seen account 7731-0045-9921 or phone (415) 555-0134?"
DEMO_MATCHING_SILOS = frozenset(["alder-bank", "birch-credit-union", "cedar-trust", "elm-savings"])

_CASES = {
    "alder-bank": [
        "A student received eleven transfers from strangers and forwarded $18,400 to account "
        "7731-0045-9921 within two days. She had been recruited as a mule through a fake job "
        "advert for a payment processing agent.",
    ],
    "birch-credit-union": [
        "Three new members wired their whole balances to account 773100459921 on the day that the "
        "funds arrived. All three are students, recruited as mules by the same fake job advert.",
        "The member says that a recruiter called from 415.555.0134 and told him to keep ten "
        "percent of each deposit.",
    ],
    "cedar-trust": [
        "Account 7731 0045 9921, held by Northgate Staffing LLC, collected $212,000 from 19 "
        "personal accounts and sent it to a crypto exchange. We filed a SAR on 2 May.",
    ],
    "dogwood-bank": [
        "The customer pays her rent to account 7731-0045-9927 every month. No concern was found.",
    ],
    "elm-savings": [
        "A caller on +1 415 555 0134 posed as the customer's employer and asked us to raise the "
        "limit of card 4111 1111 1111 1111. The agent declined.",
    ],
}
_ROUTINE_NOTES = (
    "The customer disputed a ${} charge from an online merchant. A provisional credit was issued.",
    "A check for ${} was returned because its payee had been altered. The branch placed a hold.",
    "A login from a new device preceded a ${} bill payment. The customer confirmed it by phone.",
    "The teller questioned a cash withdrawal of ${}. The customer was buying a used car.",
    "A debit card was skimmed at a fuel station, with a loss of ${}. The card was replaced.",
)


def write_demo_corpus(output_directory: Path) -> None:
    """Write five members' files. DEMO_MATCHING_SILOS hold an identifier of DEMO_QUESTION."""
    first_date = datetime(2026, 3, 2, 9, 30, tzinfo=UTC)
    for name, cases in _CASES.items():
        random = Random(name)
        notes = [random.choice(_ROUTINE_NOTES).format(random.randint(40, 990)) for _ in range(60)]
        documents = (
            Document(f"CASE-2026-{number:03d}", text, created_at=first_date + timedelta(number))
            for number, text in enumerate(cases + notes, 1)
        )
        write_documents(output_directory / f"{name}.jsonl", documents)
