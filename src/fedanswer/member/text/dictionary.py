"""Ordinary English words, one form per stem. A word that is absent may be part of a name.

Words that are more often surnames than not in a case note (Smith, Baker, Brown) are left out.
"""


def parse_words(words: str) -> frozenset[str]:
    """Return the set of the whitespace-separated `words`."""
    return frozenset(words.split())


FRAUD_WORDS = parse_words(
    """account accountholder acct ach advance alert alias aml applicant atm ato authorize balance
    bank bec beneficiary bill bitcoin blackmail bogus bot bounce branch breach bribe bust bustout
    butchering call callback caller card cardholder cash cashier cashout catfish charge chargeback
    check cheque claim client clone collusion complaint compromise con counterfeit counterparty
    courier credential credit crypto cryptocurrency ctr customer debit debt deceive deepfake defraud
    deposit depositor device dispute dormant drain elder elderly email embezzle endorse escrow
    exploit extort fake fee fictitious forge forgery fraud fraudster fraudulent fund funnel gambling
    gift giftcard grandchild grandparent grandson hack hacker hijack identity illicit impersonate
    imposter impostor invest investor invoice kickback kiosk kite kyc launder layering lender loan
    login lottery lure malware merchant mfa money mortgage mule otp overdraft overpay overpayment
    paid passcode passport password pay payday payee payer payment payout payroll phish phone pig
    pin ponzi pos prepaid pretext prize ransom ransomware recipient recruit redirect refund
    reimburse remit remitter robocall romance scam scammer scheme sender sent sextortion shell
    shimmer sim skim skimmer smishing sms smuggle smurf spam spoof steal stole stolen structuring
    suspect suspicious swap sweepstakes synthetic takeover teller theft thief trafficking
    transaction transfer txn unauthorized unsolicited verification victim vishing voicemail voucher
    wallet warranty wash wire withdraw withdrawal withdrawn withdrew zelle"""
)

GENERAL_WORDS = parse_words(
    """abandon ability able abnormal abroad abrupt absence absent absolute abuse accept access
    accident accompany accomplice accord accrue accumulate accuracy accurate accuse acetone achieve
    acid acknowledge acquaintance acquire act action active actor actual ad adapt add addition
    address adequate adhere adjust admin administration admit adopt adult advantage adverse
    advertise advice advise advisor affair affect affidavit affiliate affinity afford afraid
    afternoon afterwards age agency agent aggregate aggressive agree agreement ahead ai aid aim air
    airdrop airline airport alarm alcohol allege allow almost alone altcoin alter alternative always
    amend amount analysis analyst analyze ancient anger angry animal announce annual annuity anomaly
    anonymous answer anti antique antivirus anybody anymore anyone anyway anywhere apart apartment
    apologize app apparent appeal appear apple appliance application apply appoint appraisal
    appreciate approach appropriate approve approx approximate april area argue argument arise arm
    army arrange arrest arrive art article artificial artist asap aside ask aspect assault assert
    assess asset assign assist associate assume assure attach attack attempt attend attention
    attorney attract auction audio audit aunt authenticate author authority auto automate automatic
    autopay available average avoid await award aware away baby babysitter back background backup
    bad badge bag bail bait ban band banker bankrupt bankruptcy bar barely base basic basis batch
    battle bear beat became become bed beg began begin begun behalf behave behavior behaviour behind
    belief believe belong benefit beside best bet better beyond bid big bind biometric birth
    birthday bit black blame blank bleach block blockchain blood blue bluetooth board boat body bond
    bonus book boost border born borrow boss bother bottom bought boutique box boy boyfriend brain
    brand break breakdown breeder bridge brief bring broad brochure broke broken broker brokerage
    brother brought browser brute budget build built bulk bunch burden bureau bureaus burn burner
    burst bus business button buy buyer bypass cable calculate calendar came camera camp campaign
    campus cancel cancer candidate cannabis cap capable capacity capital capture car care career
    caregiver caretaker cargo carrier carry case casino cat catch category caught cause caution
    cease celebrity cell cent center central centre century ceo certain certificate certify cfo
    chain challenge chance change channel chapter character charity chart chat cheap cheat checkout
    chemical chief child children chip choice choose chose chosen church circle circumstance cite
    citizen city civil clarify class classic classify clause clean clear clerk click climate clinic
    close closure clothes cloud club clue cluster coach code coerce coin cold collapse collateral
    colleague collect collector college color combine come comfort command comment commerce
    commercial commission commit committee commodity common communicate community company compare
    compensate compete complain complete complex compliance comply component compute conceal
    concentrate concept concern concert conclude conclusion condition conduct conference confidence
    confidential confirm conflict confuse congress connect consecutive consent consequence consider
    consist consolidate consortium conspiracy constant constitute construct consult consume contact
    contactless contain content contest context continue contraband contract contractor contractual
    contribute control convenience conversation conversion convert convict convince cookie cooperate
    coordinate copper copy core corner corporate correct correspond corrupt cosmetic cost council
    counsel count counter country county couple coupon course court courtesy cousin cover coverage
    covid crack crash create creation creditor crew crime criminal crisis criteria critical crowd
    crucial culture cure currency current custody customs cut cyber cycle dad daily damage danger
    dark darknet data database date daughter day dead deadline deal dealer dealership dealt dear
    death debtor decade deceased december deception decide decision declare decline decrease deduct
    deed deem deep deeply default defeat defect defend defense defer defi define definite degree
    delay delete deliberate delinquent deliver delivery demand demonstrate denial denomination deny
    department depend deplete dept derogatory describe description deserve design desist desk
    desktop despite destination destroy detail detect determine develop diagnose dial diamond die
    diesel differ difficult difficulty digit digital diligent dinner diploma direct director dirty
    disable disagree disappear disaster disburse discharge disclose disclosure disconnect
    discontinue discount discover discrepancy discuss disease disguise dismiss disperse display
    disregard distance distant distinct distress distribute district diversion divert divide
    dividend divorce dob doc doctor document dog dollar domain domestic donate door dose dot double
    doubt down download dozen draft draw drawn dream drew drive driver drop drove drug dry dual due
    dummy dump duplicate duty earlier earliest early earn earth easily east easy eat economic
    economy edge edit educate effect efficient effort eight elect electric electronic element eleven
    eligible eliminate elsewhere embassy emerge emergency emotion employ employee employer empty
    emulator enable enclose encounter encourage encrypt end energy enforce engage engine engineer
    enhance enjoy enough enquiry enroll ensure enter enterprise entire entitle entity entry envelope
    environment equal equipment equity equivalent erase error escalate escape escort esim especially
    essential establish estate estimate euro evade evaluate evasion evening event eventual everybody
    everyday everyone everything evict evidence ex exact exam examine example exceed excellent
    except excess exchange exclude excuse execute executive exempt exercise exhibit exist exit
    expand expect expedite expense experience expert expire expiry explain explanation explicit
    export expose exposure express extend extension extent external extra extract extreme eye
    fabricate face facilitate facility fact factor factory fail failure fair faith fall false
    falsify familiar family famous fan far farm fashion fast father fault favor fax fear feature
    february federal feed feedback feel fell fellow felony felt female fentanyl fiance fiduciary
    field fifteen fifth fifty fight figure file fill film final finance financial find fine finger
    fingerprint finish fintech fire firearm firm first fiscal fit five fix flag flat flee flight
    flip float flood floor flow fly flyer focus folk follow food foot footage forbid force foreclose
    foreclosure foreign forex forget forgive forgiven forgot form formal format former forth forty
    forum forward found foundation four fourth frame free freelance freeze freight frequency
    frequent fresh friday friend front froze frozen frustrate fuel fulfill full fully fun function
    fundraise funeral furnish furniture future gadget gain game gang gap garage garnish gas gasoline
    gateway gather gave gem gene general generate generic gentleman genuine geographic geolocation
    get ghost girl girlfriend give giveaway given glass glitch global go goal goes gold gone good
    goodbye got gotten govern grab grade gradual graduate grand granddaughter grandfather grandma
    grandmother grandpa grant great greater grew grocery groom gross ground group grow growth
    guarantee guard guardian guess guest guide guideline guilty gun guy habit hair half halt hand
    handbag handle handset handwriting handwritten handyman hang happen happy harass hard hardship
    hardware harm harvest hash hate head headquarters health healthcare hear heard heart heat heavy
    heir held hello heloc help helpdesk hereby hesitate hey hi hid hidden hide high higher highest
    highlight hint hire history hit hold holder hole holiday hologram home homeowner honest honor
    hop hope hospital host hostage hot hotel hotline hour house household huge human hundred hung
    hurricane hurry hurt husband hyperlink iban id idea ideal identical identification identify idle
    ignore ill illegal image imagine imei imitate immediate immigration impact implement imply
    import important impose impossible impress improper improve inaccuracy inaccurate inactive
    inadequate inbound inbox incentive incident include income incoming incomplete inconsistent
    incorporate incorrect increase increment incur indeed independent index indicate indirect
    individual induce industry infect inflate inflow influence info inform inherit initial initiate
    inject injure injury ink inmate innocent input inquire inquiry insert inside insider insist
    inspect install instance instant instead institute instruct instrument insufficient insure
    intake integrate intel intelligence intend intent interact intercept interest interior
    intermediary internal international internet interpret interrupt interstate interval intervene
    interview intimidate introduce invalid invent inventory investigate invite involve ip irregular
    irs island issue issuer item jail january jewellery jewelry job join joint journal judge
    judgment july jump june junk jurisdiction jury justice justify keep kept key keyboard keylogger
    kid kidnap kill kind kit kitten knew know knowledge known lab label labor lack lady land
    landline landlord language lapse laptop large larger largest last late later latest launch
    laundromat law lawsuit lawyer lay lead leader leak learn lease least leave led ledger left leg
    legal legit legitimacy legitimate lend length lengthy less let letter level levy liability
    liable licence license lie lien life lift light like limit line link liquid liquor list listen
    litigation little live livestock livestream load lobby local locate lock lockbox locksmith lodge
    log logic logo lonely long longer look lookalike lookup loop lose loss lost lot love lover low
    lower loyal loyalty luck lumber lump lunch luxury machine made magnetic mail mailbox mailer main
    maintain maintenance major make maker male malicious mall man manage mandate mandatory
    manipulate manner manual manufacture map margin marijuana market marketplace marriage marry mask
    mass massage massive master match material matter mature max maximum maybe meal mean meant
    meanwhile measure mechanism media medicaid medical medicare medicine medium meet member
    membership memo memory men mental mention menu merchandise mere merge mess message messenger met
    metadata metal meter method metro micro mid middle midnight migrate mile military million mimic
    mind mine minimal minimum minister minor mint minute mirror misconduct mislead misled mismatch
    misrepresent miss misspell mistake mistaken misuse mix mixer mobile mode model modem modern
    modify modus mom moment monday monetary monies monitor month morning motel mother motion motive
    motor motorcycle mouse move movement movie multi multiple music mutual mystery name nanny
    narcotic narrative narrow nation native nature near nearby nearest necessary need negative
    neglect negligent negotiate neighbor neighborhood nephew nervous nest net network never new news
    next nfc nft nice niece night nightclub nine nobody noise nominee non none nonexistent nonprofit
    noon normal north notary note nothing notice notification notify novel november nowhere number
    numerous nurse object obligation obscure observe obtain obvious occasion occupation occupy occur
    occurrence october odd offender offense offer office officer official offline offset offshore
    often oil ok okay old older omit onboard one ongoing online onward open operandi operate
    operator opinion opioid opportunity oppose opposite opt option oral order ordinary organization
    organize origin originator otherwise outage outbound outcome outflow outgoing outlet output
    outside outstanding overall overdrawn overdue overlap overlay overnight overpaid override
    overseas oversight owe owner ownership pack package page pain paint pair pandemic panel panic
    paper paperwork paragraph parcel parent parking parlor part partial participate particular
    partner party pass passenger past patch path patient pattern pause pawn paycheck payoff peak
    peel peer penalty pending pension people percent percentage perfect perform perhaps period
    permanent permission permit perpetrator persist person personnel persuade pertain pet petition
    pharmaceutical pharmacy phase phony photo photograph phrase physical pick pickup picture piece
    pilot pitch place plain plan plane plant plastic plate platform play player plead please pledge
    plenty plot plumber plus pocket point police policy political pool poor pop popular population
    popup port portal portfolio portion pose position possess possible post postage postal postcard
    potential pound poverty power practice pre precious precise predatory predict prefer pregnant
    premier premium prepare prescription presence present preserve president press pressure presume
    pretend pretty prevent previous price primary prime principal principle print prior priority
    prison privacy private privilege probable probate probe problem procedure proceed process
    processor procure produce product profession professional profile profit program progress
    prohibit project promise promissory promo promote prompt proof proper property proposal propose
    prosecute prospect protect protein protest protocol prove proven provide provision provisional
    proxy psychic public publish pull pump punish puppy purchase pure purport purpose purse pursuant
    pursue push put pyramid qr qualify quality quantity quarter query question queue quick quiet
    quishing quit quite quote race radio raffle raid rail raise ran random rang range rank rapid
    rare rate rather ratio reach react reactivate read reader ready real reality realize really
    realtor reason rebate recall receipt receive recent reclaim recognise recognize recommend
    reconcile record recourse recover recovery rectify recur red redeem redemption reduce reduction
    refer reference referral refinance reflect reform refuse regard regardless region register
    registration registry regular regulate regulatory reinstate reissue reject relate relationship
    relative relay release relevant reliable relief religion reload relocate reluctant rely remain
    remainder remark remedy remember remind remote remove renew rent rental reopen rep repair repay
    repeat replace reply report repossess represent reputation request require reroute resale rescue
    research resell resemble reserve reset reship reside resident resist resolution resolve resort
    resource respect respond response responsible rest restaurant restore restrict resubmit result
    resume retail retain retire retiree retrieve return reuse reveal revenue reverse review revise
    revoke reward rich ride rig right ring rise risk river road rob robbery role roll romantic roof
    roofer room roommate root rotate rough round route router routine row rude rug rule run runner
    rural rush safe safeguard safety said salary sale salon sample sanction sat satisfactory satisfy
    saturday save saw say scale scan scare scenario scene schedule scholarship school science scope
    score scrap scratch screen screenshot script sea seal search season seat second secondary secret
    secretary section sector secure see seed seek seem seen segment seize seizure select self selfie
    sell seller send senior sense sensitive sentence separate september sequence sequential serial
    series serious serve server service session set settle settlement setup seven several severe sex
    shady shape share sheet sheriff shift ship shipment shock shop shopper short shortage shot show
    shown shut sibling sick side sight sign signal signatory signature signer significant silent
    silver similar simple simply simultaneous single sir sister sit site situation six sixty size
    skill skin skip sleep sleeper slight slip slow small smaller smart smartphone sneaker social
    society soft software solar sold soldier sole solicit solid solution solve somehow sometimes
    somewhere son soon sorry sort sought sound source south space speak speaker spear special
    specialist species specific specify speech speed spell spend spent spike split spoke spoken
    sponsor sport spot spouse spread spree spring spy spyware square stable stablecoin stack staff
    stage stake stall stamp stand standard star start startup state statement station statistic
    status statute stay steady stem step stick sticker stimulus stock stood stop storage store
    storefront storm story straight strange stranger strategy straw stream street strength stress
    strict strike string strip stripe strong struck struggle stub stuck student study stuff style
    sub subdomain subject submission submit subpoena subscribe subscription subsequent subsidiary
    substance substantial substitute succeed success sudden sue suffer sufficient suggest suit suite
    sum summary summer summons sunday super supervise supervisor supplement supplier supply support
    suppose sure surface surge surgery surname surprise surrender surround surveillance survey
    survive suspend suspension suspicion sweep sweetheart swept swift swipe switch symbol symptom
    syndicate system systematic table tablet tactic tag take taken talk tamper tap target task
    taught tax taxi taxpayer teach teacher team tech technical technician technique technology teen
    teenager telecom telegram telemarketing telephone television tell template temporary ten tenant
    tend term terminal terminate terrible territory terror terrorist test text thank theme theory
    therapy therefore thing think third thirty thorough thought thousand thread threat threaten
    three threshold threw throughout throw thru thursday ticket tie tier till timber time timeframe
    timeline timeshare tiny tip tire title tobacco today together token told toll tomorrow tone
    toner tonight took tool top topic total touch tour tourist tow town trace track tractor trade
    tradeline trader tradition traffic trail trailer train transcript transit translate transmit
    transparent transport trap travel treasury treat treatment tree trend trial trick trigger trip
    triple trojan trouble truck true truly trust trustee truth try tuesday tuition tumbler tumor
    turn turnover tutor tv twelve twenty twice two type typical typo typology typosquat ultimate
    unable unaware uncertain unclaimed uncle unclear uncover undergo underground underlying
    understand understood underwrite undisclosed undue unemployed unexpected unexplained unfair
    unfamiliar unfortunate unfreeze unidentified uniform union unique unit universe university
    unjust unknowing unknown unlawful unless unlicensed unlike unlock unnamed unnecessary unpaid
    unrecognized unregistered unrelated unresolved unsafe unsecured unsuccessful unsure unused
    unusual unverified unwanted unwilling unwitting upcoming update upfront upgrade upload upper
    upset urban urge urgency urgent url usage use user username usual utility vacant vacation
    vaccine vague valid valuable value vanish vape variant variation variety various vary vault
    vehicle velocity vendor venture verbal verify version veteran veterinary video view village
    violate violence virtual virus visa visible vision visit visitor vital voice void voip volume
    voluntary volunteer vote vpn vulnerable wage wait waive waiver wake walk wall want war warehouse
    warm warn warrant waste watch watchlist water watermark wave way weak wealth weapon wear weather
    web webinar webpage website wedding wednesday week weekday weekend weight weird welcome welfare
    well went west whale whenever whereas whereby wherever whistleblower white whoever whole
    wholesale wide widow widower wife wifi wild wildlife willing win wind window winner winter wipe
    wireless wish withheld withhold witness woman women won wonder word wore work worker workplace
    world worry worse worst worth worthless wrap write written wrong wrote yeah year yes yesterday
    yield young younger youth zero zip zone"""
)
