"""The closed word classes of a request. Open classes come from public data (`lexicon`)."""

from fedanswer.member.text.lexicon import (
    COMPOUNDS,
    FUNCTION_WORDS,
    NEGATIONS,
    parse_groups,
    parse_words,
)

DETERMINERS = parse_words(
    "a an the this that these those any some which what other another such your our my every all"
)
PREPOSITIONS = parse_words(
    """about above across after against among around as at before behind below between by during for
    from in into near of on onto over per re regarding concerning since through to toward towards
    under until upon via vs versus with within w"""
)
PERSONAL_PRONOUNS = parse_words("he him his she her hers they them their")
GENDERS = parse_groups("he him his, she her")
AUXILIARIES = parse_words(
    "am is are was were do does did has have had can could will would shall should may might must"
)
EXCLUDING_WORDS = parse_words("except excluding exclude excl ignore ignoring")
NEGATING_WORDS = EXCLUDING_WORDS | NEGATIONS - {"denied", "denies", "deny", "unable", "sin", "pas"}
GRAMMAR_WORDS = FUNCTION_WORDS | PREPOSITIONS | NEGATING_WORDS | {"one", "ones", "&"}

# Words that only ask, search or greet. They are never pattern terms.
REQUEST_WORDS = parse_words(
    """anyone anybody anything someone somebody something seen see seeing saw encounter encountered
    observed noticed heard know known knows aware familiar recognize recognise please pls plz kindly
    thanks thank thx cheers regards sincerely hi hello hey dear folks everyone hoping wondering
    curious asap bolo derog fyi fw fwd similar same like lately recently elsewhere anywhere hits
    matching search searching lookup rescreen query show find containing contain contains mention
    mentions mentioned mentioning describing describes involving involve involves involved related
    relating linked tied connected associated consistent appear appears appeared investigating
    reviewing pattern patterns typology named aka dba fka intel codeword happening happened
    experienced experiencing appreciated together naming crossreference"""
)
FRAME_ADJECTIVES = parse_words("all quick good urgent recent prior previous")
# Words that frame a request, but can also describe a pattern: "check your files", "check washing".
FRAME_WORDS = FRAME_ADJECTIVES | parse_words(
    """member members bank banks banking institution institutions fi fis cu cus credit union unions
    customer customers cust client clients branch branches team teams record records file files case
    cases note notes transcripts document documents report reports reported alert alerts complaints
    activity history info information details exposure relationship relationships dealings dealt
    instances examples incidents increase uptick spike rise wave trend check checking run running
    ran look looking screen trace pull list need needs want tell say let help get getting got come
    came hit match hold holds holding held flagged tracking working ring rings bell bells
    question request morning afternoon side end books give turn
    shown showing targeted affected lead"""
)
LABELS = parse_words(
    """account accounts acct accts acc dda iban number numbers num nbr phone phones telephone tel ph
    cell email emails address addresses addr wallet wallets domain domains url ip ips device devices
    handle tag username id ids identifier identifiers code reference ref memo phrase dob yob born
    birth ssn ein tin itin routing aba rtn rdfi odfi bofd passport plate callback ending"""
)
# What a request calls its subjects and its pattern when it refers back to them.
SUBJECT_NOUNS = LABELS | parse_words(
    """person people individual individuals guy name names surname party parties counterparty
    counterparties company companies business businesses entity entities subject subjects subj
    suspect suspects payee payees beneficiary beneficiaries recipient recipients"""
)
PATTERN_NOUNS = parse_words(
    "similar like pattern patterns scheme schemes scam scams typology script mo method"
)
SCHEME_WORDS = PATTERN_NOUNS | parse_words(
    """fraud frauds fraudulent fraudster fraudsters fake bogus phony counterfeit stolen synthetic
    theft abuse exploitation impersonation impersonator impersonators impostor impostors imposter
    imposters compromise takeover takeovers laundering mule mules"""
)
# General dictionaries lack many of the words for schemes and payment systems.
TRADE_WORDS = SCHEME_WORDS.union(COMPOUNDS) | parse_words(
    """chargebacks robocall robocalls deepfake deepfakes hawala ponzi crypto stablecoin usdt usdc
    zelle zelles venmo fednow fedwire watchlist tradelines btm hyip keylogger infostealer cpn
    overrefund eidl ssa otp"""
)
BANKING_WORDS = parse_words(
    """account atm call card charge check claim credit debit deposit invoice loan offer order pay
    payment refund return support text transaction transfer wire withdrawal"""
)

HONORIFICS = parse_words("mr mrs ms mx miss dr prof messrs")
NAMING_WORDS = HONORIFICS | parse_words("named name names surname aka dba fka alias aliases")
PARTY_WORDS = parse_words(
    """person individual guy man woman party counterparty counterparties company business entity
    subject subjects subj suspect suspects payee payees payable beneficiary bene benef originator
    orig sender recipient remitter signer applicant merchant vendor employer paid called"""
)
LEGAL_FORMS = parse_words(
    """ab ag bv co company corp corporation cv fzco fze gmbh inc incorporated jsc kg limited llc llp
    lp ltd ltda nv ooo oy plc pllc pte pty pvt sa sarl sas sl spa srl"""
)
# The last word of a company's name.
BUSINESS_WORDS = parse_words(
    """advisors associates auto autos body boutique brokers bros brothers builders capital care
    catering cleaners cleaning clinic construction consultants consulting contracting contractors
    distributors electronics energy enterprise enterprises exports finance financial foods
    foundation freight global group holding holdings imports industries international investments
    jewelers labs landscaping leasing logistics management manufacturing marketing media motors
    movers partners paving plumbing properties realty rentals repair resources roofing sales
    salvage services shipping solutions sons staffing supplies supply systems technologies textiles
    towing traders trading transport travel trucking ventures wholesale"""
)
# A word that makes a capitalized span a public body, a bank, a place, a law or a job title.
PUBLIC_WORDS = parse_words(
    """act administration agency airport analyst attorney bank bureau city commission county court
    cu department dept district division fcu investigations investigator manager office officer
    police program reserve security service sheriff state states treasury union unit"""
)

CUSTOMER_WORDS = parse_words(
    "customer cust client member members mbr accountholder holder cardholder depositor"
)
SUSPECT_WORDS = parse_words(
    "suspect fraudster scammer caller impostor imposter perpetrator recruiter"
)
VICTIM_WORDS = parse_words("victim victims complainant widow widower retiree")
RELATIVE_WORDS = parse_words(
    """daughter son wife husband spouse mother father sister brother niece nephew aunt uncle cousin
    granddaughter grandson grandmother grandfather neighbor neighbour"""
)
STAFF_WORDS = parse_words(
    """teller analyst investigator banker manager officer colleague supervisor employee specialist
    representative rep"""
)
TITLES = (
    STAFF_WORDS
    | CUSTOMER_WORDS
    | VICTIM_WORDS
    | PARTY_WORDS - {"company", "business", "guy", "man"}
) | parse_words(
    """agent detective deputy sergeant captain colonel general attorney barrister counsel president
    director administrator secretary ceo cfo owner senior vice associate"""
)
MASKED_LABELS = parse_words(
    "card cards pan visa mastercard amex ssn social ein tin itin tax passport license licence dl"
)
APPROXIMATIONS = parse_words("under over below above around near than least approximately between")
RECORD_NOUNS = HONORIFICS | parse_words("cases records activity incidents instances examples")
WEEKDAYS = ("monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday")
