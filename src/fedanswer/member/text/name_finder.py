"""The evidence, from letter case and neighboring words, that a name is a party to the case."""

from fedanswer.member.text import gazetteer, vocabulary
from fedanswer.member.text.dictionary import parse_words
from fedanswer.member.text.lexicon import HONORIFICS
from fedanswer.member.text.question import ALWAYS, NEVER, PROBABLE, Question
from fedanswer.member.text.vocabulary import WordClass

MAX_NAME_TOKENS = 7
# No list holds every way to ask, so this many unexplained words do not make a lookup a pattern.
MAX_LOOKUP_TOPIC_WORDS = 4
NAMING_WORDS = HONORIFICS | parse_words("named surname aka alias dba")
PROBABLE_GIVEN_NAMES = gazetteer.AMBIGUOUS_GIVEN_NAMES - parse_words(
    "an charity chase dev diamond gene india israel justice major"
)
PROBABLE_SURNAMES = gazetteer.AMBIGUOUS_SURNAMES - parse_words(
    "bank block branch call case cash do hand he post power read sales so still swift"
)

INTERROGATIVES = parse_words("what when where which who whom whose why how")
# After these words a proper name is a location, a product or an impersonated organization.
_DESCRIPTIVE_PREFIXES = parse_words("a an in near fake bogus impersonating spoofing spoofed")
_SELF_INTRODUCTIONS = ("this is", "i am", "thank you")
SIGN_OFFS = parse_words("best cheers regards respectfully sincerely thanks thx wishes yours")
_PREPOSITIONS = parse_words("about across for into of on to up with")
REQUEST_PREFIXES = parse_words("anything have if locate re research trace vet whatever whether")
_AUXILIARY_VERBS = parse_words("did does has is was")
_SUBJECT_PRONOUNS = parse_words("anybody anyone else ever we who you")
_NAMED_NOUNS = parse_words("anyone business company firm guy outfit person somebody someone")
_PARTY_NOUNS = vocabulary.SUBJECT_ROLES | parse_words("applicant client customer signer")
_TRANSFER_WORDS = parse_words(
    """ach check checks funds money paid payable payment payments proceeds sent transfer transferred
    transfers wire wired wires zelle"""
)


class NameFinder:
    """Shared state of the searches for names. `available` indexes the words in no mention yet."""

    def __init__(self, question: Question, used: set[int]) -> None:
        self.question = question
        self.keys = question.keys
        self.is_general = not (question.is_investigative or INTERROGATIVES.isdisjoint(self.keys))
        self.classes = [word.word_class for word in question.words]
        self.available = {i for i, t in enumerate(question.tokens) if t.kind == "word"} - used
        texts = [token.text for token in question.tokens]
        if texts and "-" in texts[0] and texts[0][1:].islower():
            self.available -= (
                {0} if self.classes[0] == WordClass.COMMON else set()
            )  # "Double-check"
        if not _SUBJECT_PRONOUNS.isdisjoint(self.keys):
            self.available = {i for i in self.available if not self._is_request_verb(i)}
        self.capitalized = {
            i for i in self.available if texts[i][0].isupper() and not texts[i].isupper()
        }
        # In A Question Typed Like This, capitals are no evidence.
        self.has_lower_case = any(map(str.islower, texts))
        if self.has_lower_case:  # Adjacent upper-case words are marked, unlike acronyms.
            upper_case = {i for i in self.available if len(texts[i]) > 3 and texts[i].isupper()}
            upper_case = {i for i in upper_case if question.words[i].is_topic}
            self.capitalized |= {i for i in upper_case if {i - 1, i + 1} & upper_case}
        elif len(self.capitalized) > 4:
            is_title_case = self.classes.count(WordClass.FUNCTION) > 1
            self.capitalized = set() if is_title_case else self.capitalized

    def _is_request_verb(self, index: int) -> bool:
        """Return whether token `index` is like "bank" in "does anyone bank velez imports"."""
        return (
            self.question.get_key(index - 1) in _SUBJECT_PRONOUNS
            and self.question.get_separator(index) == " "
            and self.classes[index] == WordClass.COMMON
            and not self.question.tokens[index].text.istitle()
            and self.keys[index] not in gazetteer.BRAND_WORDS
            and self.keys[index] not in PROBABLE_GIVEN_NAMES
        )

    def _is_adjacent(self, index: int) -> bool:
        """Return whether token `index` and its predecessor can be consecutive words of a name."""
        if index not in self.available or index - 1 not in self.available:
            return False
        separator = self.question.get_separator(index)
        if separator == ". ":
            previous = self.question.tokens[index - 1]
            is_initial = len(previous.key) == 1 or (
                previous.text[1:2] == "." and previous.key not in gazetteer.LEGAL_FORMS
            )
            return is_initial or previous.key in ("st", "bros", "co")
        return separator.isspace() and "\n" not in separator

    def _is_well_known(self, first: int, last: int) -> bool:
        classes = self.classes[first:last]
        if WordClass.WELL_KNOWN in classes:
            others = [
                self.question.words[index]
                for index in range(first, last)
                if self.keys[index] not in gazetteer.PLACE_WORDS
            ]
            if all(word.word_class != WordClass.WELL_KNOWN for word in others) and (
                self.keys[last - 1] in gazetteer.COMPANY_WORDS
                or (len(others) > 1 and not others[-1].is_fraud_word)
            ):
                return False  # "Texas Home Buyers"
            return self.keys[first] in ("san", "los", "las") or max(classes) == WordClass.WELL_KNOWN
        return " ".join(self.keys[first:last]) in gazetteer.WELL_KNOWN_NAMES

    def _is_counterparty(self, first: int) -> bool:
        """Return whether token `first` follows a role such as "payee", or a transfer's "to"."""
        previous = self.question.get_key(first - 1)
        if previous in ("to", "from"):
            return not _TRANSFER_WORDS.isdisjoint(self.keys[max(0, first - 5) : first])
        return previous in vocabulary.SUBJECT_ROLES and not self.question.starts_sentence(first)

    def _is_requested(self, first: int) -> bool:
        """Return whether token `first` is asked about, as in "seen X", "hits on X" or "did X"."""
        question = self.question
        previous = question.get_key(first - 1)
        if previous in _AUXILIARY_VERBS:  # "Has X...", "the payee is X"
            return question.starts_sentence(first - 1) or self.keys[first - 2] in _PARTY_NOUNS
        if previous in _PARTY_NOUNS or (first and ":" in question.get_separator(first)):
            return True
        if (previous == "on" and question.get_key(first - 2) == "case") or self._is_request_verb(
            first - 1
        ):
            return True
        previous = question.get_key(first - 1 - (previous in _PREPOSITIONS))
        return (
            previous in vocabulary.BOILERPLATE
            or previous in vocabulary.CONVERSATIONAL_WORDS
            or previous in REQUEST_PREFIXES
        )

    def _is_cued(self, first: int) -> bool:
        return self._is_counterparty(first) or self._is_requested(first)

    def _is_introduced(self, first: int) -> bool:
        """Return whether token `first` follows "Mr", "named" or "a man called"."""
        get_key = self.question.get_key
        if get_key(first - 1) != "called":
            return get_key(first - 1) in NAMING_WORDS
        is_participle = self.keys[first].endswith("ing")  # "A man called claiming to be..."
        return not is_participle and get_key(first - 2) in _NAMED_NOUNS

    def _rate_party(self, first: int, is_certain: bool) -> int:
        """Return the `max_topic_words` of a name at token `first`, from the words before it."""
        question = self.question
        preceding = self.keys[max(0, first - 2) : first]
        if " ".join(preceding) in _SELF_INTRODUCTIONS or question.get_key(first - 1) in SIGN_OFFS:
            return 0
        if question.is_narrative:
            # A narrative also names its victim and the bank's staff, whom no other member knows.
            has_other_role = not vocabulary.OTHER_ROLES.isdisjoint(preceding)
            is_person = self.classes[first] == WordClass.GIVEN_NAME and first in self.capitalized
            is_party = self._is_counterparty(first) or (is_person and not has_other_role)
            is_name = is_certain or min(self.classes[first : first + 2]) >= WordClass.UNLISTED
            return ALWAYS if is_name and is_party else NEVER
        if (
            not is_certain
            and question.get_key(first - 1) in _DESCRIPTIVE_PREFIXES
            and preceding != ["interested", "in"]
        ):
            return 0
        if self.is_general:
            return int(is_certain or min(self.classes[first : first + 2]) >= WordClass.UNLISTED)
        if is_certain or (self._is_cued(first) and question.is_investigative):
            return ALWAYS
        if question.is_investigative:
            return PROBABLE
        return 1 if self._follows_topic_word(first) else MAX_LOOKUP_TOPIC_WORDS

    def _follows_topic_word(self, first: int) -> bool:
        return self._is_adjacent(first) and self.question.words[first - 1].is_topic
