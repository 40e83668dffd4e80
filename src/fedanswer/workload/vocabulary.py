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
# A payment reference has one word of each block.
_REFERENCE_WORDS = """
amber azure bronze copper coral crimson golden indigo ivory jade maroon olive purple scarlet silver
violet autumn winter summer spring northern southern eastern western quiet gentle bright misty
sunny frosty windy rainy rocky sandy mossy dusty velvet marble granite crystal wooden woolen silken
rustic noble humble merry lucky brave swift tall tiny giant hollow narrow ancient polar lunar solar
alpine coastal tropical emerald cobalt

falcon heron otter badger beaver bison camel cobra condor coyote cricket dolphin eagle ferret finch
gazelle gecko gopher hornet jaguar kestrel lemur leopard lizard llama lobster magpie mantis marmot
moose osprey oyster panda panther parrot pelican penguin pigeon rabbit raven salmon sparrow spider
tiger toucan turtle walrus weasel zebra cedar maple willow birch poplar spruce walnut orchid tulip
clover thistle lotus bamboo cactus juniper

river meadow harbor canyon valley summit island lagoon glacier prairie forest garden orchard desert
ridge creek brook cove marsh grove cliff dune plateau tundra bridge castle cottage tower tunnel
lantern anchor barrel basket candle compass hammer kettle ladder mirror pebble pillow ribbon shovel
spindle trumpet violin wagon whistle window blanket bucket button carpet chimney feather fountain
helmet jacket pencil quilt rocket sandal teapot thimble
"""
_TOWNS = """
Akron Albany Amarillo Asheville Bakersfield Boise Boulder Chattanooga Dayton Duluth Eugene Fargo
Flagstaff Fresno Galveston Hartford Kalamazoo Knoxville Lansing Laredo Macon Modesto Ogden Peoria
Roanoke Sarasota Scranton Spokane Tacoma Toledo Topeka Wichita
"""
_TYPOLOGIES = """
romance scam, pig butchering, grandparent scam, elder exploitation, bank impersonation, refund scam,
gift card scam, lottery scam, advance fee, job scam, rental scam, puppy scam, overpayment scam,
business email compromise, invoice fraud, payroll diversion, check washing, mail theft, kiting,
counterfeit check, card cracking, skimming, card testing, friendly fraud, account takeover,
sim swap, phishing, credential stuffing, synthetic identity, identity theft, loan stacking,
money mule, structuring, funnel account
"""

FUNCTION_WORDS = _FUNCTION_WORDS.split()
DOMAIN_WORDS = _DOMAIN_WORDS.split()
ORDINARY_WORDS = _ORDINARY_WORDS.split()
ROLES, VICTIMS, GOODS = (block.split() for block in _SLOT_WORDS.split("\n\n"))
REFERENCE_WORDS = [block.split() for block in _REFERENCE_WORDS.split("\n\n")]
TOWNS = _TOWNS.split()
TYPOLOGIES = [name.strip() for name in _TYPOLOGIES.split(",")]
TRADES = ["Trading", "Logistics", "Holdings", "Imports"]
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
