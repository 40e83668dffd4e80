"""Words that rank as one term: irregular forms that stemming misses, and close synonyms.

A document indexes a word's group as an auxiliary term, and a question ranks by that term.
Names and identifiers use positional terms, so they stay exact. Changing a group requires a new
ANALYZER_VERSION. See `journal/synonyms.md`.
"""

import numpy as np

from fedanswer.member.text.chunk_cache import Indices, Values
from fedanswer.member.text.terms import AUXILIARY_BIT, hash_key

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
auto automobile car vehicle, blackmail extort sextortion, boss ceo executive,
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
_GROUP_TERMS = {
    hash_key(word): hash_key(f"~{group.split()[0]}")
    for group in f"{_WORD_FORMS},{_SYNONYMS}".split(",")
    for word in group.split()
}
_SORTED_TERMS, _SORTED_GROUP_TERMS = np.array(sorted(_GROUP_TERMS.items()), np.uint64).T.copy()
# Indexed by a term's low 16 bits. It rejects nearly all other terms before the binary search.
_MAY_HAVE_GROUP = np.bincount(_SORTED_TERMS.astype(np.uint16), minlength=1 << 16) > 0


def hash_ranking_key(key: str) -> int:
    """Return the term by which `key` ranks passages: its group's, if it has one."""
    term = hash_key(key)
    return _GROUP_TERMS.get(term, term)


def list_group_terms(terms: Values, term_chunks: Indices) -> tuple[Values, Indices]:
    """Return the auxiliary term of each of `terms` that has a group, and its chunk."""
    indexes = np.flatnonzero(_MAY_HAVE_GROUP.take(terms.astype(np.uint16)))
    candidates = terms[indexes] & ~np.uint64(AUXILIARY_BIT)
    rows = _SORTED_TERMS[:-1].searchsorted(candidates)
    has_group = _SORTED_TERMS[rows] == candidates
    return _SORTED_GROUP_TERMS[rows[has_group]] | AUXILIARY_BIT, term_chunks[indexes[has_group]]
