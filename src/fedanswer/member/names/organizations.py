"""The legal forms and abbreviations in the names of organizations."""

import re

from cleanco.clean import get_unique_terms  # type: ignore[import-untyped]

from fedanswer.member.names.keys import get_spelling_key

# Without spaces or punctuation, so that "S.A. de C.V." equals "SA de CV".
LEGAL_FORMS = frozenset(map(get_spelling_key, get_unique_terms())) | {
    *("na", "pty", "pvt", "fze", "fzco", "jsc", "ojsc", "pjsc", "cjsc"),
    *("jointstockcompany", "limitedliabilitycompany", "sociedadanonima", "societeanonyme"),
    *("gesellschaftmitbeschrankterhaftung", "aktiengesellschaft", "aktsionernoeobshchestvo"),
    *("publiclimitedcompany", "publiccompanylimited", "privatelimited", "proprietarylimited"),
    "obshchestvosogranichennoyotvetstvennostyu",
}
ABBREVIATIONS: list[tuple[str, str]] = re.findall(
    r"(\w+)=(\w+)",
    """assn=association assoc=associates bros=brothers co=company constr=construction
    corp=corporation ctr=center dept=department dev=development dist=distribution ent=enterprises
    fin=financial grp=group hldgs=holdings inc=incorporated ind=industries ins=insurance
    intl=international inv=investments ltd=limited mfg=manufacturing mgmt=management mkt=market
    mktg=marketing mt=mount natl=national st=saint svc=service svcs=services sys=systems
    tech=technologies tech=technology trans=transport univ=university""",
)
