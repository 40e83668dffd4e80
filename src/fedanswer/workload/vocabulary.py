"""The words of generated documents and questions."""

# Each list is in descending order of frequency. No word suggests a restricted topic, since a random
# sentence would then be withheld together with the identifiers that questions expect.
_FUNCTION_WORDS = """
the to and of a was in that on for with from by at is as had not were an it this has be they their
been but after which no or have he she we when then about before also into there over other
"""
_DOMAIN_WORDS = """
account customer transfer payment deposit card wire branch check cash transaction funds fraud
withdrawal balance online review caller credit debit merchant dispute alert mobile beneficiary
business phone login address claim savings limit refund password device invoice loan vendor teller
statement charge email identity victim recipient sender mule scam fee payroll purchase code hold
verification signature currency exchange overseas domestic irregular unauthorized pending reversal
chargeback overdraft mortgage application employer landlord tenant relative elderly student
contractor supplier broker courier cashier kiosk terminal website wallet crypto bitcoin prepaid
voucher gift lottery romance investment inheritance charity tax pension insurance benefit rent
salary bonus commission escrow closing title property vehicle auction marketplace shipment parcel
customs passport license selfie document forged altered counterfeit stolen synthetic dormant
compromised spoofed phishing malware remote takeover structuring layering kiting skimming funnel
shell nominee offshore correspondent remittance instant bulk recurring duplicate urgent overnight
weekend rapid round ceiling velocity pattern network cluster linked shared unknown foreign local
retail wholesale casino gaming jewelry electronics fuel grocery pharmacy travel hotel airline
rental subscription utility telecom carrier swap token biometric browser proxy location mailbox
envelope receipt ledger audit inventory sanction watchlist screening handoff escalation
investigator manager clerk officer neighbor guard summary affidavit recovery recall freeze
closure restriction reimbursement loss shortfall posting clearing endorsement payee memo
"""
# The remaining words of planted patterns. They are ordinary in real text, so they must not be rare.
_ORDINARY_WORDS = """
paid used several someone listed supposed followed offered promised messages fake demanded posing
"""
_SLOT_WORDS = """
notary sheriff recruiter plumber surgeon diplomat pastor realtor bailiff dentist astrologer
locksmith auditor veterinarian paralegal roofer coroner pilot chaplain surveyor

nurses widowers truckers farmers veterans teachers refugees waiters fishermen musicians librarians
miners nannies barbers athletes florists sailors welders bakers janitors

puppy timeshare tractor piano yacht visa scholarship generator saddle telescope motorhome
sculpture trampoline greenhouse aquarium snowmobile tapestry kayak chandelier harpsichord
"""

FUNCTION_WORDS = _FUNCTION_WORDS.split()
DOMAIN_WORDS = _DOMAIN_WORDS.split()
ORDINARY_WORDS = _ORDINARY_WORDS.split()
ROLES, VICTIMS, GOODS = (block.split() for block in _SLOT_WORDS.split("\n\n"))
FIRST_NAMES = ["José", "Zoë", "André", "Inés", "Marta", "Dmitri", "Amara", "Wei", "Priya", "Omar"]
# Background documents hold only the pseudowords with a rank below PSEUDOWORD_COUNT.
PSEUDOWORD_COUNT = 200_000

_SYLLABLES = [consonant + vowel for consonant in "bdfghjklmnprstvz" for vowel in "aeiou"]


def format_pseudoword(rank: int) -> str:
    """Return a pronounceable word that is distinct for each `rank`, after stemming too."""
    word = "kxzv"[rank % 4]
    remainder = rank + len(_SYLLABLES)
    while remainder:
        remainder, index = divmod(remainder, len(_SYLLABLES))
        word = word[:-1] + _SYLLABLES[index] + word[-1]
    return word
