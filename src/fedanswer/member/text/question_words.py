"""More ordinary English words, which keep a question's prose from being read as a name.

They are the recurring lower-case words of the CFPB Consumer Complaint Database (public domain) that
`dictionary` lacks, without names. Unlike `dictionary`, they do not affect index terms.
"""

from fedanswer.member.text.dictionary import parse_words

QUESTION_WORDS = parse_words(
    """abiding absorbed absurd academic accelerate accidentally accommodation accomplished
    accredited acquisition administered admission advocacy advocates affirmative aforementioned
    agitated albeit algorithm align alleviate allocated alongside altogether amazing ambiguous
    ambulance amenities amidst amongst ample anguish annoyed anticipated anxiety anytime appalling
    arbitrary arbitration archives arguably arose array arrogant asleep assembling assumption
    attitude attributed auditor autograph automobile avenues awake awful awhile backwards baffled
    baggage balloon bargain barrier basement bath bathroom battery bearer bedroom beep beforehand
    behold bells beneath beneficial beverage biased bicycle bigger biggest billions bizarre blanket
    blatant blew blind blink blow blown boiled bold bondage borderline bottle bound bout breathing
    briefly broader browsing brushed bucks bug bullying buried bye cab cabinets calm careless carpet
    cart cast casually categorized cautious ceilings cellphone cellular certainty chair chaos
    characteristics chasing cheaper circuit clarification clarity classification clearance clearer
    clerical climbing closer closest closet clueless coffee collaborate collision combat commenced
    commentary commute comp comparison compassion compatible compelled competition competitors
    compile compliant complicated composed compounded comprehend comprehensive concrete conditioner
    condo confession confronted conjunction consideration conspicuous constraints contempt contend
    contradiction contradictory contrary controversy conventional convey cool couch counselor
    countless courthouse courtroom crazy creator credibility crooked cross cruel cruise crushing
    crying culprit cumulative curb curious curtain cushion cybersecurity dashboard deaf decent
    decree dedicated defamation deficiency deficit demolition dental dentist departure depict
    depreciation depressing deprived derived desire desperately destruction deter deteriorated
    detrimental devastating deviation diagnosis diagnostic dictate dictionary digging dignity
    dilemma dime dipping directory disagreement disappointed disbelief disciplinary disclaimer
    discomfort discouraged discovery discretion discrimination discriminatory disgraceful disgusting
    dishonest disparity dispose disposition disrespectful disrupted dissatisfaction dissatisfied
    distrust disturbing division doctrine documentary downtown dragging dramatically drastically
    drawer drinks driven driveway dubious duly duration eager ears ease easier easiest efficacy
    eighth elaborate elementary elevated embarrassment empathy emphasis emphasize enacted
    encompasses endeavors endless endured enlisted enormous ensuing entails entirety entrance
    entrusted epidemic equitable eroded essence eternal ethical ethnicity everytime everywhere
    evidenced evil excited exclusively exert exhausted expenditures expertise explanatory explore
    expressly exterior extraordinarily factual fallen fantastic fare faster fastest faulty favorite
    feasible feet fence fist flawed flew flexibility flown fluid fold folder fond font foolish
    forcibly forensic foreseeable forever forfeit forgotten forthcoming fought foul fraction
    framework franchise frankly fullest fundamental funny furious futile gear gender gesture gladly
    glaring goodwill governmental grandchildren grasp grave gravity greed greedy greeted grief
    grievances grieving grossly grown guidance guise gym hail happily harder hardest harmless harsh
    hassle hat hazard headache heater heavily heck hefty heightened helpless hence herein hinder
    hindsight homeless homestead hook hoops hopeless horrendous horrible horrific hose hostility
    humiliated hurdles ice illegitimate illustrates immense imminent impartial impatient impending
    imperative implications imprisonment inability inadvertently inappropriate incapable inception
    inch inclined inclusion incompetence inconvenience incredibly indefinite indispensable
    ineffective inefficient inflicted infringement injustice insane insecure insensitive insights
    instability instructor insult intact interface interference interim intervention introduction
    intrusive invaluable invasion invoked ironic irrelevant irresponsible isolated issuance jammed
    jeopardy joke journey judgement judicial justification kicked kinda kitchen knocked laid
    landscape latter laughed laundry lawmakers lazy leadership leather legacy legislation lent
    lesser lesson leverage liars libel liberty library lieu lifestyle lifetime likelihood likewise
    limbo literally livelihood longest longtime loose loser loud lowest ludicrous mad magically
    magnitude maiden malice marital marked math mathematical mattress maze meaningful meantime
    mediation meds merger merit microwave midst midway mileage mins minus miscellaneous miserable
    misguided misplaced misunderstanding misunderstood mitigation mocking modest modification mold
    moral mountain mouth multitude nasty nationwide navigate necessarily necessity neutral newborn
    newer newly newspaper nickel nightmare nominal nonsense notable notation noteworthy notorious
    nowadays null oath obscene obstacles obstruction occasionally oldest oppressive ordeal
    ostensibly ourselves outdated outlined outrageous outreach outright outta oven overcome
    overheard overlooked overseeing overtime overview overwhelmed packet pad paradox parameters
    paramount partnership passive paste pathetic payable peace perceived perception perjury perks
    perspective pertinent pervasive petty pic pile pivotal placement plaintiffs pleas plugged
    plumbing portable postpone powerless pray precautions precedent prejudice preliminary
    prematurely premises prescribed prevail prey primarily printer prioritize proactive problematic
    profound prolonged prominently proprietor proud prudent punitive purge pursuit qualifications
    questionnaire quicker racially racism racist rack radically rake ramp rational rationale readily
    rear reassuring rebuild recap reception recession reckless recognition reconciliation reconsider
    referenced refrain refrigerator regain registrar regret rehab relentless reliance relieved
    rendered renovations repercussions repetitive replicate representation resent residential
    residual resign resilience restart restraining restraint restructuring retaliation retention
    retribution revelation revert revisit revolving rid ridiculous rip risen risky roadside robot
    robust rodents rogue rotten ruined sad safer sake salesman salt sarcastic satisfaction scary
    scattered scramble screamed screwed scroll scrub scrutiny seamless semester semi sensor setback
    seventh sewing shaken sham shame shattered shed sheer shelter shield shoes shorter shoulder
    shutdown sickening silence silly simplified sincere singular sink skeptical slave slavery slid
    slot slowly smarter smoke smooth snail snapped sneaky soccer solo somewhat sooner sophisticated
    span spare speculate spinning spiral spiritual spite spreadsheet sprint spun stability staffed
    stance standpoint stared starter starve stats statue statutory steadily steep stellar stove
    strain stranded strung stuffed stupid subdivision subsidized subsidy substantive successor sued
    suitable sunrise supermarket supervisory surpassed susceptible sustained swear swore sworn
    synopsis tab tack tail tangible tank taxable taxation tears teeth temp temporarily tender
    terminology terrified testify thereafter thereby thereof theyre thieves thin throttle thrown
    tight toddler toilet tolerated tooth tossed tough tower tracker tragic transmission trauma
    traumatic tremendously tricky trustworthy tune turnaround unacceptable unaffected unanswered
    unavailable unbelievable uncertainty unchanged uncomfortable uncommon unconditional undermine
    underneath undertake underway underwent undo undoubtedly uneasy unethical unhappy unheard
    unilateral unlimited unlucky unnecessarily unpleasant unprecedented unrealistic unreasonable
    unreliable unseen unstable untrue upheld uphold upside upwards usable useless utmost utterly
    valuation valve variable vast venue verge vested vet viable virtue visual voluntarily washer
    wealthy weary weighing wellbeing wet whatsoever wheel whereabouts wherein whichever wholly
    widespread willingness windshield woke worldwide worthy wound wow wrist yard yelling yellow
    yourself zombie"""
)
