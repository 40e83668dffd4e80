"""Word lists. Entries are folded and have no apostrophes. An edit needs a new ANALYZER_VERSION."""


def parse_words(text: str) -> frozenset[str]:
    """Return the words of `text`, which whitespace separates."""
    return frozenset(text.split())


def parse_groups(text: str) -> dict[str, str]:
    """Map each word of the comma-separated groups in `text` to the first word of its group."""
    return {word: group[0] for group in map(str.split, text.split(",")) for word in group}


def parse_numbers(text: str) -> dict[str, int]:
    """Map each word of the comma-separated groups in `text` to the number that starts its group."""
    return {word: int(number) for word, number in parse_groups(text).items() if word != number}


def _parse_expansions(text: str) -> dict[str, tuple[str, ...]]:
    groups = list(map(str.split, text.split(",")))
    return {group[0] + ending: tuple(group[1:]) for group in groups for ending in ("", "s")}


# Never indexed.
STOP_WORDS = parse_words(
    "a and are as at be been by for from had has have i in is it of on or that the this to was "
    "were with"
)
FUNCTION_WORDS = STOP_WORDS | parse_words(
    """about above across after again against ago all along already also although am among an
    another any anything around because before being below between both but can cannot cant could
    couldnt did didnt do does doesnt doing done dont during each either else etc even ever every few
    further hadnt hasnt havent having he her here hers herself him himself his how however if into
    isnt its itself just many may me might more most much must my myself neither no nor not now off
    once only onto other others our ours out over own per re same shall she should since so some
    someone somebody something still such than their theirs them themselves then there these they
    those though through thus too toward towards under until up upon us versus very via vs wasnt we
    werent what whatever when where whether which while who whom whose why will within without wont
    would wouldnt yet you your yours"""
)

MONTHS = parse_numbers(
    """1 jan january, 2 feb february, 3 mar march, 4 apr april, 5 may, 6 jun june, 7 jul july,
    8 aug august, 9 sep sept september, 10 oct october, 11 nov november, 12 dec december"""
)
NUMBER_WORDS = {
    word: str(number)
    for word, number in parse_numbers(
        """0 zero oh, 1 one, 2 two, 3 three, 4 four, 5 five, 6 six, 7 seven, 8 eight, 9 nine,
        10 ten, 11 eleven, 12 twelve, 13 thirteen, 14 fourteen, 15 fifteen, 16 sixteen,
        17 seventeen, 18 eighteen, 19 nineteen, 20 twenty, 30 thirty, 40 forty, 50 fifty, 60 sixty,
        70 seventy, 80 eighty, 90 ninety"""
    ).items()
}
SPANISH_NUMBER_WORDS = parse_numbers(
    """0 cero, 1 uno, 2 dos, 3 tres, 4 cuatro, 5 cinco, 6 seis, 7 siete, 8 ocho, 9 nueve, 10 diez,
    11 once, 12 doce, 13 trece, 14 catorce, 15 quince, 16 dieciseis, 17 diecisiete, 18 dieciocho,
    19 diecinueve, 20 veinte, 21 veintiuno, 22 veintidos, 23 veintitres, 24 veinticuatro,
    25 veinticinco, 26 veintiseis, 27 veintisiete, 28 veintiocho, 29 veintinueve, 30 treinta,
    40 cuarenta, 50 cincuenta, 60 sesenta, 70 setenta, 80 ochenta, 90 noventa, 100 cien ciento,
    200 doscientos, 300 trescientos, 400 cuatrocientos, 500 quinientos, 600 seiscientos,
    700 setecientos, 800 ochocientos, 900 novecientos"""
)
DICTATION_FILLERS = parse_words(
    "ah dash eh er erm este guion hyphen mm okay pause slash sorry space then uh uhh um umm"
)
# Before one of these, "at" is part of an address: "jo77 at gmail.com".
MAIL_PROVIDERS = parse_words(
    "aol gmail gmx hotmail icloud live mail msn outlook proton protonmail qq yahoo yandex ymail"
)
# These also occur inside a street's name: "Oak Park Ave". "Pk" abbreviates both Park and Pike.
INNER_STREET_TYPES = parse_groups(
    """pk park pike prk, path, run, rdg ridge, pt point, hts heights, hl hill, bnd bend, grv grove,
    vw view, trce trace, holw hollow, lndg landing, mnr manor, crk creek, cmns commons, gln glen"""
)
STREET_TYPES = INNER_STREET_TYPES | parse_groups(
    """st street str, ave avenue av, rd road, blvd boulevard blv, dr drive drv, ln lane,
    ct court crt, pkwy parkway pky, pl place, ter terrace terr, cir circle circ, hwy highway,
    rte route, sq square, trl trail, plz plaza, aly alley, cres crescent, expy expressway,
    fwy freeway, tpke turnpike, xing crossing, cv cove, gdns gardens, way wy, row, loop, close,
    mews, walk, quay, wharf"""
)
DIRECTIONS = parse_groups(
    "n north, s south, e east, w west, ne northeast, nw northwest, se southeast, sw southwest"
)

# A negation applies from the next word to the end of its clause.
NEGATIONS = parse_words(
    """no not never none neither nor nothing nobody without cannot cant didnt doesnt dont isnt wasnt
    werent arent hasnt havent hadnt wont wouldnt couldnt shouldnt denied denies deny unable unlikely
    nunca ningun ninguna sin nao pas jamais aucun aucune nicht kein keine"""
)
CLAUSE_OPENERS = parse_words(
    """after although and because before but however instead just only rather since so then though
    unless until when whereas which while who"""
)
# These deny their whole clause, as does a negated finding: "Kiting was not confirmed".
DISMISSALS = parse_words("disproved disproven unfounded unsubstantiated")
FINDINGS = parse_words(
    """confirmed detected established evident found identified indicated involved observed present
    occur occurred proven substantiated suspected"""
)

# A document indexes an abbreviation and its words. A question replaces it by its words.
ABBREVIATIONS = _parse_expansions(
    """ato account takeover, bec business email compromise, eac email account compromise,
    vec vendor email compromise, cnp card not present, efe elder financial exploitation,
    fpf first party fraud, idt identity theft, sif synthetic identity fraud,
    tbml trade based money laundering, msb money services business,
    rdc remote deposit capture, mrdc mobile remote deposit capture, nsf insufficient funds,
    poa power attorney, p2p peer, mfa multi factor authentication, 2fa two factor authentication,
    bnpl buy now pay later, acct account, chk check,
    cust customer, mbr member, pmt payment, pymt payment, txn transaction, xfer transfer,
    wd withdrawal, wdl withdrawal, dep deposit, bene beneficiary, unauth unauthorized"""
)
# A document indexes both spellings of these, whichever it has.
COMPOUNDS = {
    compound.replace("-", ""): tuple(compound.split("-"))
    for compound in parse_words(
        """any-desk bit-coin bust-out cash-app charge-back coin-base face-book fed-ex gift-card
        gift-cards green-dot money-gram money-pak pay-pal take-over team-viewer wal-mart
        whats-app"""
    )
}

_WORD_FORMS = """
begin began begun, break broke broken, build built, buy bought purchase, catch caught, child
children kid, draw drew drawn, freeze froze frozen, hide hid hidden, hold held, lose lost, man men,
meet met, pay paid, sell sold, send sent, spend spent, steal stole stolen theft, thief thieves,
win won winner, withdraw withdrew withdrawn withdrawal, woman women, write wrote written,
deliver delivery, forge forgery, overdraft overdraw overdrawn overdrew, overpay overpaid
overpayment, recruit recruiter, rent rental, repay repaid repayment, resell resold resale,
skim skimmer, suspend suspension, threat threaten, verify verification, recover recovery,
close closure, die died dead death deceased, marry marriage, expire expiry
"""
_SYNONYMS = """
ad advert advertisement, abroad overseas foreign international, attorney lawyer solicitor,
auto automobile car vehicle, blackmail extort, boss ceo executive,
boyfriend girlfriend fiance sweetheart lover suitor, business company firm, check cheque,
charity charitable nonprofit, college university, crypto cryptocurrency bitcoin btc,
dealer dealership, disconnect shutoff, doctor physician, dog puppy, dormant inactive,
elder elderly senior retiree pensioner, electricity electric utility,
employee worker staff, fake bogus phony phoney fictitious sham counterfeit fabricated falsified,
fuel gas gasoline petrol, gambling betting wager sportsbook,
grandchild grandchildren grandson granddaughter grandkid,
grandparent grandmother grandfather grandma grandpa, hack hacker hijack, home house residence,
impersonate impostor imposter pose pretend masquerade, jail prison arrest custody,
jewelry jewellery, job employment, lottery sweepstakes lotto, malware virus trojan spyware,
otp passcode, package parcel, payroll paycheck salary wage, photo photograph picture,
refund reimburse, romance romantic, shop store retailer, site website webpage, sms text,
supplier vendor, tech technical technician, teen teenager, tenant renter, phone telephone,
alter tamper, quick rapid, soldier military army, identical duplicate
"""
# The words of a group share one term (journal/synonyms.md).
WORD_GROUPS = parse_groups(f"{_WORD_FORMS},{_SYNONYMS}")
# One of these ends an address that omits its street type: "4417 N. Teutonia, Unit 12".
UNIT_TYPES = parse_words("apt apartment suite ste unit")
