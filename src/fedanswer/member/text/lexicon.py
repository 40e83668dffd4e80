"""Word classes that determine index terms. Changing one requires a new ANALYZER_VERSION.

All entries are folded, without apostrophes.
"""

import Stemmer  # type: ignore[import-not-found]

from fedanswer.member.text.dictionary import FRAUD_WORDS, GENERAL_WORDS, parse_words
from fedanswer.member.text.gazetteer import (
    AMBIGUOUS_GIVEN_NAMES,
    AMBIGUOUS_NAMES,
    GIVEN_NAMES,
    NAME_PARTICLES,
    SURNAMES,
)

# Never indexed. Function words that are also names (Will, May, An, Do, He, So) are indexed.
STOP_WORDS = parse_words(
    "a and are as at be been by for from had has have i in is it of on or that the this to was "
    "were with"
)
NEGATIONS = parse_words(
    """no not never none neither nor nothing nobody without cannot cant didnt doesnt dont isnt wasnt
    werent arent hasnt havent hadnt wont wouldnt couldnt shouldnt denied denies deny unable unlikely
    nunca ningun ninguna sin nao pas jamais aucun aucune nicht kein keine non"""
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
SENTENCE_OPENERS = (FUNCTION_WORDS - {"may", "will", "do", "so"}) | parse_words(
    """account agent aml analyst bsa caller client compliance customer funds investigator member
    payment please review sar subject suspicious victim"""
)
HONORIFICS = parse_words("mr mrs ms mx dr prof messrs mme mlle sra srta")
ABBREVIATIONS = parse_words(
    """acc acct addr al amt approx apr apt assn attn aug ave bal bene benef blvd bros ca capt cf co
    col corp cust dec dept det esq est etc ext feb fig figs ft gen gov inc intl jan jr jul jun lt
    ltd mar mbr mfg mt no nos nov nr num oct orig ph pmt pp pty pymt rd ref rep rev rm sen sep sept
    sgt sr st ste susp tel txn viz vol vs xfer"""
)
DIGIT_WORDS = {"oh": "0"} | {
    word: str(digit)
    for digit, word in enumerate(
        ("zero", "one", "two", "three", "four", "five", "six", "seven", "eight", "nine")
    )
}
# Words that are also written as two.
COMPOUNDS = {
    compound.replace("-", ""): compound.split("-")
    for compound in parse_words(
        """any-desk bit-coin cash-app charge-back coin-base face-book fed-ex gift-card gift-cards
        green-dot money-gram money-pak pay-pal team-viewer wal-mart whats-app"""
    )
}
CURRENCY_CODES = parse_words(
    "usd eur gbp cad aud nzd chf jpy cny rmb hkd sgd inr mxn brl aed sar ngn zar sek nok dkk pln "
    "btc eth"
)
# Any two-letter suffix is also accepted.
TOP_LEVEL_DOMAINS = parse_words(
    """com net org edu gov mil int info biz xyz top site online shop store app dev club live vip pro
    link click icu cloud tech support help finance bank money cash loan win work world website space
    page mobi email services digital network exchange onion example test invalid buzz cfd cyou
    sbs"""
)

# PyStemmer holds the GIL during a call, and without its cache a call keeps no state.
_STEMMER = Stemmer.Stemmer("english", 0)
_SURNAMES_AS_GIVEN_NAMES = parse_words(
    """allen bailey clark cole graham harper harrison hunter jackson lee li marshall mason mitchell
    morgan nelson parker perry riley ross spencer stewart taylor warren"""
)
_UNSTEMMED_WORDS = GIVEN_NAMES | {f"{name}s" for name in GIVEN_NAMES}


def stem_word(word: str) -> str:
    """Return the English Snowball stem of the folded `word`.

    Given names and their patronymics are kept whole: Robert Williams is not William Roberts.
    """
    stem: str = word if word in _UNSTEMMED_WORDS else _STEMMER.stemWord(word)
    return stem


FRAUD_STEMS = frozenset(map(stem_word, FRAUD_WORDS))
COMMON_STEMS = FRAUD_STEMS | frozenset(map(stem_word, GENERAL_WORDS | FUNCTION_WORDS))


def is_common_word(word: str) -> bool:
    """Return whether the folded `word` is a form of an ordinary English word."""
    return stem_word(word) in COMMON_STEMS


def is_ordinary_name(given: str, family: str) -> bool:
    """Return whether both parts of a name are also English words, like Will Banks."""
    return given in AMBIGUOUS_GIVEN_NAMES and family in AMBIGUOUS_NAMES


def may_be_given_name(word: str) -> bool:
    """Return whether the folded `word`, inside a name, can be a first or middle name."""
    if word in GIVEN_NAMES or word in AMBIGUOUS_GIVEN_NAMES or word in _SURNAMES_AS_GIVEN_NAMES:
        return True
    return len(word) > 1 and not (
        word in SURNAMES or word in NAME_PARTICLES or is_common_word(word)
    )
