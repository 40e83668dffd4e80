"""Measure the analyzer on identifiers and names from Faker, whose formats its rules never saw.

Usage: pip install faker; PYTHONPATH=. python journal/experiments/matching_on_faker.py SEED [-v]
"""

import random
import re
import sys
import unicodedata

from faker import Faker

from fedanswer.member.text.planning import plan_question
from tests.text.matching import analyze_text, get_sentence_terms, holds_phrase

SAMPLE_COUNT = 1500
LOCALES = ["en_US", "en_GB", "es_MX", "de_DE", "fr_FR", "pt_BR", "en_IN", "pl_PL", "it_IT", "tr_TR"]
QUESTIONS = [
    "{}",
    "Which members have seen {}?",
    "Does anyone else have exposure to {}? We had two chargebacks.",
    "pls check {} asap",
    "Looking into {} for a possible bust-out ring.",
    "Is {} known to other institutions?",
    "{} - any history?",
    "Our customer wired money to {} last week. Who else has dealt with them?",
    'need everything on "{}", thanks',
    "Did {} open accounts elsewhere using forged documents?",
]
DOCUMENTS = [
    "The customer mentioned {} during the call.",
    "Ref: {}; reviewed 03/04/2026.",
    "{} appears in 3 alerts",
    "Linked ({}) to an earlier case.",
    "ALERT RAISED FOR {} BY OPS",
]


def reformat_code(code):
    groups = re.findall(r"[^\W_]+", code)
    compact = "".join(groups)
    groups = random.choice([groups, re.findall(".{1,4}", compact)])
    prefix = "+" if "+" in code else ""
    text = random.choice([code, prefix + random.choice(["", " ", "-", "."]).join(groups)])
    return random.choice([str, str.upper, str.lower])(text)


def change_case(text):
    unaccented = re.sub("[\u0300-\u036f]", "", unicodedata.normalize("NFD", text))
    return random.choice([str, str, str.upper, str.lower])(random.choice([text, unaccented]))


def reformat_person(name):
    given, family = name.split("|")
    return change_case(random.choice([f"{given} {family}"] * 2 + [f"{family}, {given}"]))


def change_digit(code):
    offset = random.choice([match.start() for match in re.finditer(r"\d", code)] or [0])
    return code[:offset] + random.choice("123456789".replace(code[offset], "")) + code[offset + 1 :]


def create_unfamiliar_code(faker):
    groups = random.choices(["??", "???", "###", "####", "#?#?", "?##", "#####"], k=2)
    return faker.bothify("-".join(random.sample([*groups, "####"], 3))).upper()


def create_company(faker):
    ending = random.choice(["Holdings", "Auto Sales", "Bakery", "Freight", "Medical Supply", ""])
    return f"{faker.last_name()} {ending} {random.choice(['LLC', 'Inc.', 'Ltd', 'GmbH'])}"


KINDS = {
    "phone": (lambda faker: faker.phone_number().partition("x")[0], reformat_code),
    "IBAN": (lambda faker: faker.iban(), reformat_code),
    "account": (lambda faker: faker.numerify("%" + "#" * random.randint(7, 13)), reformat_code),
    "card": (lambda faker: faker.credit_card_number(), reformat_code),
    "tax ID": (lambda faker: faker.ssn(), reformat_code),
    "device": (lambda faker: random.choice([faker.uuid4, faker.mac_address])(), reformat_code),
    "wallet": (lambda faker: "0x" + faker.sha1(), change_case),
    "e-mail": (lambda faker: faker.email(safe=False), change_case),
    "IP": (lambda faker: random.choice([faker.ipv4, faker.ipv6])(), change_case),
    "URL": (lambda faker: faker.uri() + faker.numerify("?id=###"), change_case),
    "unfamiliar": (create_unfamiliar_code, reformat_code),
    "person": (lambda faker: f"{faker.first_name()}|{faker.last_name()}", reformat_person),
    "company": (create_company, change_case),
}


def is_match(question, text):
    phrases = [p for identifier in plan_question(question).plan.identifiers for p in identifier]
    return holds_phrase(get_sentence_terms(analyze_text(text)), phrases)


def main():
    random.seed(sys.argv[1])
    Faker.seed(sys.argv[1])
    fakers = [Faker(locale) for locale in LOCALES]
    for kind, (create_value, reformat_value) in KINDS.items():
        found_count = false_count = 0
        for _ in range(SAMPLE_COUNT):
            faker = random.choice(fakers)
            value = " ".join(create_value(faker).split())
            other = f"Zu{value.lower()}" if kind in ("person", "company") else change_digit(value)
            text = random.choice(DOCUMENTS).format(reformat_value(value))
            question, other_question = (
                random.choice(QUESTIONS).format(reformat_value(item)) for item in (value, other)
            )
            is_found, is_false = is_match(question, text), is_match(other_question, text)
            found_count += is_found
            false_count += is_false
            if "-v" in sys.argv and (is_false or not is_found):
                asked = other_question if is_false else question
                labels = plan_question(asked).identifier_labels
                print(f"  {kind} {'false' if is_false else 'missed'}: {asked} {labels} | {text}")
        print(
            f"{kind}: {found_count / SAMPLE_COUNT:.1%} found, "
            f"{false_count / SAMPLE_COUNT:.1%} false"
        )


if __name__ == "__main__":
    main()
