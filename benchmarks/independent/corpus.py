"""Documents for which the right answer to every question is known."""

import random
import string

HOT_ACCOUNT = "770000000001"  # Every silo holds it, and the cited documents get retracted.
SHARED_ACCOUNT = "770000000002"  # Every silo releases top-k passages for it.
SPARSE_ACCOUNTS = [str(481_500_000_000 + index) for index in range(40)]  # One digit apart.
HOT_DOCUMENT_COUNT = 400
CANARY_PREFIX = "zqxcanary"


def get_canary(silo: str) -> str:
    """Return a word that is in every document of `silo` and in no question."""
    return CANARY_PREFIX + "".join(random.Random(silo).choices(string.ascii_lowercase, k=12))


def generate_documents(silo: str, seed: int) -> list[dict[str, str]]:
    """Return documents whose IDs are ACCOUNT-INDEX. The same IDs occur in several silos.

    The transfer numbers differ, because an answer quotes near-duplicates only once.
    """
    generator = random.Random(f"{seed}/{silo}")
    counts = {account: generator.choice([0, 0, 0, 1, 2, 4]) for account in SPARSE_ACCOUNTS[4:]}
    counts |= {HOT_ACCOUNT: HOT_DOCUMENT_COUNT, SHARED_ACCOUNT: 4}
    return [
        {
            "id": f"{account}-{index}",
            "text": f"Transfer {generator.randrange(10**10, 10**11)} to account {account} "
            f"was flagged as {get_canary(silo)}.",
        }
        for account, count in counts.items()
        for index in range(count)
    ]


def get_account(document_id: str) -> str:
    return document_id.partition("-")[0]
