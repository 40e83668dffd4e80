"""The words with which investigators frame a question. They affect plans only, never the index."""

import re
from enum import IntEnum, auto
from functools import lru_cache

import msgspec

from fedanswer.member.text import gazetteer, lexicon
from fedanswer.member.text.dictionary import FRAUD_WORDS, GENERAL_WORDS, parse_words
from fedanswer.member.text.question_words import QUESTION_WORDS

# Words that address the consortium, so that their sentence is a request for records.
REQUEST_WORDS = parse_words(
    """anybody anyone banche bancos banken banks banques cases consortium encountered find hits
    institutions lookup matches members membres miembros mitglieder records search seen unions"""
)
BOILERPLATE = REQUEST_WORDS | parse_words(
    """314 314b activity advise alike anywhere appear appeared appearing appears asap associated
    aware came colleagues come comparable complaint complaints concerning connected connection
    dealing dealings dealt dear describe described describes describing details elsewhere encounter
    everything experienced experiencing exposure familiar fi file files fis flagged following fyi
    heard hello hey hi history hit hold holding holds identify info information institution intel
    investigating involve involved involves involving kind kindly know known knows lately like
    linked list look looking looks match matched matching member mention mentioned mentioning
    mentions mo modus narrative need notes noticed observed operandi pasted pattern patterns peers
    please pls plz recently recognise recognize record recorded referencing regarding regards
    related relating reported reporting reports resemble resembles resembling saw see seeing show
    showed shown shows similar sort spotted tell thank thanks thx tied ty typology"""
)
# Words of greetings, apologies and instructions. They rank, because "an urgent request" can be a
# pattern, but they do not show that a question is about more than the name or amount in it.
CONVERSATIONAL_WORDS = parse_words(
    """adverse afternoon age alert alerts apologies appreciate appreciated ask asked asking b
    background bell blacklist blacklisted books bother chance check checking cheers confirm crop
    crops crossed curious data database databases day deadline diligence dob due eod evening
    everybody everyone favor favour folks friday fw fwd get give good got grateful greetings guy
    guys help helpful hope hoping idea inquiry interested keep keeps kept lady let monday morning
    negative news old past popped popping pops possible previous previously prior priority pull
    query question quick quickly radar refer reply request requesting respond response review
    reviewing ring rings run screen share sorry surfaced system systems team think throwing thursday
    today tomorrow transcripts trying tuesday turn turned turns urgent urgently verify want wanted
    watchlist wednesday week weekend wonder wondered wondering"""
) | parse_words(  # These refer to the records or to the search, and not to their subject.
    """attention canary codename codeword colleague contain containing contains context document
    documents escalated happened helps intelligence investigation investigations keyword keywords
    knows legit marker naming note often overlap passage passages phrase references referral say
    says sharing sighting sightings summarise summarize summary tagged term thoughts word"""
)
# Words that say what kind of identifier follows.
IDENTIFIER_LABELS = parse_words(
    """aba acc account accounts acct accts addr address badge bic box btc callback card cards case
    cell check cheque claim code confirmation dev device devices domain ein email eth fax
    fingerprint handle hash iban id identifier ids imei invoice ip itin licence license loan mac
    mobile no nr num number numbers order pan passport ph phone plate policy ref reference routing
    rtn serial session site ssn swift tag tel telephone ticket tin token tracking txid url user
    username wallet website"""
)
# Words that introduce the party under investigation.
SUBJECT_ROLES = parse_words(
    """aka alias beneficiary business company counterparty dba entity firm fraudster individual
    merchant mule name named names payee person recipient scammer subject suspect vendor"""
)
OTHER_ROLES = lexicon.HONORIFICS | parse_words(
    """accountholder agent analyst applicant called caller capt captain cardholder client col
    colonel customer deputy det detective director employee holder inspector investigator lt man
    manager miss officer originator owner pastor payer payor remitter rev sender sergeant sgt sir
    teller victim woman"""
)
COMPARATORS = parse_words(
    """about above almost approximately around below beneath between exceeding least near nearly
    over roughly than under"""
)
CURRENCY_WORDS = lexicon.CURRENCY_CODES | parse_words(
    "amount dollar dollars euro euros pounds riyals"
)
UNITS = parse_words("times days weeks months years hours minutes people percent miles")
# Function words and request verbs of Spanish, Portuguese, French, German and Italian.
FOREIGN_FUNCTION_WORDS = parse_words(
    """al alguem alguien algun alguna altre andere anderen au auf aus autres aux avec banco che chi
    com como con cual cuales da dans das de dei del della dem den der des di die do dos du ein eine
    einem einen el em en es est esta este et fur gesehen ha haben han hanno hat hay il im ist jemand
    la las le les lo los mit na oder ont os otras otros ou outros par para pelo por pour quais
    qualcuno quali que quel quelles quels quem qui quien se sobre su sur tem tiene tienen uber um
    uma un una und une unos viram visto von vu welche wer wurde zu zum"""
)

_DERIVATIONAL_SUFFIX = re.compile(
    r".{3}(?:.ing|[^r]ed|[^e].ly|ous|ive|[ai]ble|ity|ities|ness|less|ware|ical|ology"
    r"|(?:[ts]ion|ment|ism|[ae]nce|ize)s?)$"
)
_LABELS = IDENTIFIER_LABELS | SUBJECT_ROLES | OTHER_ROLES | CURRENCY_WORDS
_POLYSEMOUS_WORDS = parse_words(
    """advance authorize balance bill branch call charge claim clone con device dispute drain elder
    elderly exploit forge fund identity invest layering pig prize recipient recruit scheme sent
    shell structuring synthetic transfer wash withdrawal"""
)
_POLYSEMOUS_STEMS = frozenset(map(lexicon.stem_word, _POLYSEMOUS_WORDS))
# A general-knowledge question seldom has these words.
_ADDRESSING_WORDS = REQUEST_WORDS | parse_words(
    """314 314b advise anything anywhere asap blacklist blacklisted cheers hello hi kindly
    mentioning mentions our please pls plz referral sightings thanks thx urgent watchlist we your"""
)
_QUESTION_STEMS = frozenset(map(lexicon.stem_word, QUESTION_WORDS | CONVERSATIONAL_WORDS))
_LISTED_WORDS = FRAUD_WORDS | GENERAL_WORDS | QUESTION_WORDS | CONVERSATIONAL_WORDS
_REDACTION = re.compile(r"x{2,}")


class WordClass(IntEnum):
    """The most specific list that holds a word."""

    FUNCTION = auto()
    BOILERPLATE = auto()
    LABEL = auto()  # Introduces an identifier or a name.
    COMMON = auto()
    WELL_KNOWN = auto()
    DERIVED = auto()  # Unlisted, with an English suffix.
    UNLISTED = auto()  # Not in the dictionary. Surnames are in this class.
    GIVEN_NAME = auto()


class Word(msgspec.Struct, frozen=True, gc=False):
    """What the word lists say about one key."""

    word_class: WordClass
    is_fraud_word: bool
    is_topic: bool
    # A question is investigative if the weights of its words total at least 2.
    investigative_weight: int = 0


@lru_cache(maxsize=1 << 15)
def classify_word(key: str) -> Word:
    """Return the classification of the folded word `key`."""
    stem = lexicon.stem_word(key)
    is_fraud_word = stem in lexicon.FRAUD_STEMS
    weight = 1 if stem in _POLYSEMOUS_STEMS else 2 * (is_fraud_word or key in _ADDRESSING_WORDS)
    word_class = _get_word_class(key, stem)
    is_topic = word_class >= WordClass.COMMON and key not in CONVERSATIONAL_WORDS
    return Word(word_class, is_fraud_word, is_topic, weight)


def _is_false_inflection(key: str) -> bool:
    """Return whether `key` only shares its stem with an English word, like Denis or Coste."""
    has_silent_e = key.endswith("e") and key[:-1] in _LISTED_WORDS
    return key not in _LISTED_WORDS and (has_silent_e or key.endswith(("i", "ie", "is")))


def _get_word_class(key: str, stem: str) -> WordClass:
    if key in lexicon.FUNCTION_WORDS or _REDACTION.fullmatch(key):
        return WordClass.FUNCTION
    if key in BOILERPLATE:
        return WordClass.BOILERPLATE
    if key in _LABELS:
        return WordClass.LABEL
    if key in gazetteer.GIVEN_NAMES:
        return WordClass.GIVEN_NAME
    if key in gazetteer.SURNAMES:
        return WordClass.UNLISTED
    if key in gazetteer.WELL_KNOWN_WORDS:
        return WordClass.WELL_KNOWN
    is_common = stem in lexicon.COMMON_STEMS or stem in _QUESTION_STEMS
    if is_common and not _is_false_inflection(key):
        return WordClass.COMMON
    return WordClass.DERIVED if _DERIVATIONAL_SUFFIX.search(key[-12:]) else WordClass.UNLISTED
