"""Proper names: evidence for or against reading words of a question as a party's name.

No list needs to be complete, since capitalization and unfamiliar words are evidence too.
"""

from fedanswer.member.text.dictionary import parse_words

# A change to the lists of personal names requires a new ANALYZER_VERSION. These are never stemmed.
GIVEN_NAMES = parse_words(
    """aaliyah aaron abdul abdullah abigail abraham adam ade adebayo adrian adriana adrienne agnes
    agnieszka ahmad ahmed aiden aisha akira alan albert alberto alejandra alejandro aleksander
    aleksandr alex alexander alexandra alexei alexis alfonso alfred alfredo ali alice alicia alison
    allison alma alvaro alvin alyssa amanda amara amelia amina amir amit amy ana ananya anders andre
    andrea andreas andreea andrei andres andrew andy angela angelica angie anh anil anita anjali ann
    anna anne annette annie anthony antoine anton antonia antonio anya ariana arjun arlene armando
    arnold arthur arturo asha ashley astrid audrey ava ayse barbara barry beatrice beatriz becky
    belinda ben benjamin bernard bernice bertha beth bethany betty beverly bianca bilal billy bjorn
    blake bob bobby bogdan bonnie boris brad bradley brandi brandon brenda brent brett brian brianna
    bridget brittany brittney brooke bruce bruno bryan bryce byron caitlin caleb calvin cameron
    camila camille candace carl carla carlos carmen carol carole caroline carolyn casey cassandra
    catherine cathy cecil cecilia cedric cesar chad charlene charles charlie charlotte chelsea
    cheryl chester chiara chidi chinedu chioma chloe chris christian christina christine christopher
    christy cindy claire clara clarence claudia clayton clifford clinton clyde cody colin colleen
    connie connor corey courtney craig cristina curtis cynthia damian damon dan dana daniel daniela
    danielle danny darius darlene darnell darrell darren darryl dave david debbie deborah debra
    deepak denise dennis derek derrick deshawn desmond devin diana diane diego dimitri dmitri dmitry
    dolores dominic dominique donald donna doris dorothy douglas duane dustin dwayne dwight dylan
    eddie edgar edith edna eduardo edward edwin eileen ekaterina elaine eleanor elena eleni elias
    elijah elise elizabeth ella ellen elmer elodie emeka emil emilia emilio emily emma emmanuel emre
    enrique eric erica erik erika erin ernest ernesto esteban esther ethan ethel eugene eva evan
    evelyn farah farid fatima fatma felicia felipe felix fernanda fernando fiona floyd frances
    francesca francesco francis francisco francois francoise franklin fred frederick gabriel
    gabriela gabrielle gail garrett gary gavin george gerald geraldine gilbert gina giovanni giulia
    giuseppe gladys glen glenda glenn gloria gordon greg gregory greta guadalupe guillermo gustavo
    gwendolyn hailey hamid hana hannah hans harold harry harvey hassan heather hector helen helena
    helene henri henrik henry herbert herman hiroshi holly howard hugo hussein ian ibrahim igor
    imani imran ines ingrid irene irina isaac isabel isabella isabelle isaiah ivan jack jackie jacob
    jacqueline jacques jaime jakub jamal james jamie jane janet janice jared jasmine jason javier
    jean jeanette jeff jeffrey jenna jennifer jenny jeremy jermaine jerome jerry jesse jessica jesus
    jill jim jimmy jin jing jiri joan joann joanna joanne joao joaquin jody joe joel johan johann
    john johnny jon jonas jonathan jorge jose josef joseph josephine josh joshua joyce juan juana
    juanita judith judy julia julian julie julio jurgen justin kaitlyn kara karen karim karl
    katarzyna kate katelyn katherine kathleen kathryn kathy katie katrina kayla kayleigh keisha
    keith kelly kelsey ken kendra kenji kenneth kenny kevin khalid kim kimberly klaus kofi kristen
    kristin kristina krystal krzysztof kurt kwame kyle lakshmi lamar larry lars latoya laura lauren
    laurie lawrence layla leah leila lena leo leon leonard leroy leslie leticia liam lillian lin
    linda lindsay lindsey linh lisa lloyd logan lois lorenzo loretta lori lorraine louis louise luca
    lucas lucia lucille lucy luis luisa luiz lukas lukasz luke lydia lynn mackenzie madeline madison
    magdalena mahmoud malcolm malik manuel marc marcel marcia marco marcos marcus marek margaret
    maria mariam mariana marie marilyn marina mario marion marisol marjorie marlene marsha marta
    martha martin marvin mary maryam mateo matt matteo matthew maureen maurice maya megan mehmet mei
    melanie melinda melissa melvin meredith mia michael michel michelle miguel mike mikhail mildred
    milton ming minh miranda miriam mohamed mohammad mohammed molly monica monique muhammad mustafa
    myrtle nadia nancy naomi natalia natalie natasha nathan nathaniel neha neil ngozi niamh nicholas
    nick nicolas nicole nikolai nina noah noor nora norma norman oksana oleg olga oliver olivia olu
    oluwaseun omar oscar owen pablo paige pamela paolo patricia patrick paul paula pauline paulo
    pavel pedro peggy peter petra philip philippe phillip phyllis pierre piotr pooja priscilla priya
    rachel rafael rahul raj rajesh ralph ramon ramona randall randy raquel rashid raul ravi raymond
    rebecca regina reginald rene renee reza rhonda ricardo richard rick ricky rita robert roberta
    roberto roderick rodney rodrigo roger rohan roland ronald ronnie rosa rosemary roxanne roy ruben
    russell ruth ryan sabine sabrina sally salma sam samantha samir samira samuel sandra sanjay sara
    sarah savannah scott sean sebastian sergei sergio seth shane shannon sharon shawn sheila shelby
    shelly sherry shirley silvia simon simone siobhan sofia sonia sonya sophia sophie soren stacey
    stacy stanley stefan stella stephanie stephen steve steven sunil sunita suresh susan suzanne
    sven svetlana sylvia tabitha tamara tamika tammy tanya tara tariq tatiana ted teresa terrence
    terri terry thelma theodore theresa thi thiago thomas tiffany tim timothy tina todd tom tomas
    tomasz tommy toni tony tonya tracy travis trevor trey tristan troy tunde tyler tyrone ursula
    valentina valerie vanessa vera vernon veronica vicki vickie victor victoria vijay vikram viktor
    vincent vivian vladimir walter wanda wayne wei wendy wesley whitney william willie wilma
    wojciech wyatt xavier xiao ximena yan yasmin ying yolanda yosef youssef yuki yuri yusuf yvette
    yvonne zachary zainab zara zoe zoltan"""
)
SURNAMES = parse_words(
    """adeyemi aguilar allen alvarez anderson armstrong bailey baker barnes becker bell bennett boyd
    brooks brown bryant burns butler campbell carpenter carter castillo castro chan chang chavez
    chen choi clark cohen cole coleman collins cooper costa cox crawford cruz cunningham davies
    davis delgado diaz dixon doe dubois dunn ellis ferguson fernandez ferrari fischer fisher fleming
    flores ford foster fox freeman garcia gardner garza gibson gomez gonzales gonzalez graham gray
    griffin gupta gutierrez guzman haddad hamilton hansen harding harper harris harrison hart
    hawkins hayes henderson hernandez herrera hicks hill hoffman holmes huang hudson hughes hunter
    hussain ivanov jackson jenkins jensen jimenez johnson jones kaur kennedy khan king knight
    kowalski kumar lee lewis li liu lopez manning marshall martinez mason mcdonald medina mendez
    mendoza meyer miller mills mitchell moore morales moreno morgan morris muller munoz murphy
    murray myers nelson nguyen nichols novak nunez obrien oconnor okafor oliveira olson ortega ortiz
    palmer parker patel patterson payne pena pereira perez perkins perry peterson petrov pham porter
    powell rahman ramirez ramos reed reyes reynolds richardson riley rios rivera robertson robinson
    rodriguez romero ross rossi ruiz salazar sanchez sanders santiago santos sato schmidt schneider
    shah sharma shaw silva simmons simpson singh smith snyder soto spencer sterling stewart sullivan
    suzuki tanaka taylor thompson torres tran tucker turner vargas vasquez vazquez vega wagner
    walker wallace wang warren watson weaver webb weber wilson wong woods wright wu yang yilmaz
    zhang zhao zhou"""
)
# Ordinary words that are also names.
AMBIGUOUS_GIVEN_NAMES = parse_words(
    """amber an angel april art august autumn bill blessing bud carolina carrie chance charity chase
    cliff comfort constance crystal dakota dale dallas dawn dean destiny dev diamond don drew earl
    faith frank gene georgia grace grant guy harmony hope india israel jan jordan joy jun june
    justice lance lily lucky major mark max may mercy miles misty pat patience pearl penny precious
    prince ray rich rob rocky rose ruby sandy sky sue summer sunday sunny trinity virginia wade
    will"""
)
AMBIGUOUS_SURNAMES = parse_words(
    """ball bank banks banning bass battle berry best bird bishop black block blue bond booth branch
    bridges browning bush call cannon case cash chase church cook cross day do downs drake east
    english farmer field fields fine flowers frank french frost gates glass gold golden good grant
    green hall hand hardy he head holiday hood hope house hunt jordan justice key lake lamb land
    lane law little long love low marks masters may miles moon moss noble north pace page park parks
    pastor pope post power powers price read rice rich rivers rush sales sellers sharp shields short
    small snow so south spears springs still stone story street strong summers swift wade wall walls
    ward washington waters watts weeks wells west white winter winters wise wolf wood york young"""
)
AMBIGUOUS_NAMES = AMBIGUOUS_GIVEN_NAMES | AMBIGUOUS_SURNAMES
NAME_PARTICLES = parse_words(
    "abu al bin bint da das de del della den der di dos du el ibn la las le los mac mc st ten ter "
    "van von"
)
GENERATIONAL_SUFFIXES = parse_words("jr sr ii iii iv esq md phd")

LEGAL_FORM_SYNONYMS = {
    "incorporated": "inc",
    "limited": "ltd",
    "corporation": "corp",
    "company": "co",
}
LEGAL_FORMS = parse_words(
    """ab ag bv corp cv fzco fze gmbh inc kg llc llp lp ltd ltda nv oy plc pllc pte pty sa sarl sas
    sl srl"""
)
# Ordinary words that begin a company's name more often than the description of a pattern.
BRAND_WORDS = parse_words(
    """alpine anchor apex atlas beacon blue bright cedar clear coastal copper crest crown eagle
    elite emerald evergreen falcon golden granite harbor harbour heritage horizon iron liberty lucky
    maple meridian north oak pacific peak pine pinnacle pioneer premier prime ridge river royal
    silver star sterling stone summit sunrise sunset valley vista willow"""
)
# Words that end a company's name, and are otherwise ordinary.
COMPANY_WORDS = parse_words(
    """advisors advisory associates autos bakery boutique brokerage brokers bros brothers builders
    capital catering cleaners commodities construction consultancy consultants consulting
    contracting contractors detailing distribution distributors electronics energy enterprise
    enterprises export exports finance financial flooring foods foundation freight global group
    haulage holding holdings import imports industries international investments jewelers jewelry
    labs landscaping leasing logistics management manufacturing marketing masonry media ministries
    motors movers outfitters partners paving plumbing properties realty remodeling rentals repair
    resources roofing salon services shipping solutions sons staffing studios supplies supply
    systems technologies textiles towing traders trading transport trucking trust ventures
    wholesale"""
)
# Words that end a company's name, but are no evidence of one without a proper name.
TRADE_WORDS = COMPANY_WORDS | parse_words(
    """academy accounting advertising aerospace agency air analytics antiques apparel appliances
    architects assets auctions auto automotive aviation bar barbers beauty beverages billing biotech
    body bookkeeping books brands brewing cabinets cafe care cargo carpentry carriers cars cashing
    cellular chemicals chiropractic cleaning clinic clothing club coatings coffee collision
    communications computers concepts concrete cosmetics courier creations dairy daycare deli
    delivery dental design designs development diagnostics diner drilling drywall electric
    electrical engineering entertainment equipment equity escrow estates events excavating exchange
    express fabrication farm farms fashion fashions fencing fitness florist fuel funding furniture
    gallery garage gems goods graphics grill grocery grooming hardware hauling health healthcare
    heating homes hospitality hotel hotels hvac innovations institute insurance interiors janitorial
    kennels kitchen laboratories laundry law legal lending limo lines liquors lounge lumber
    machinery maintenance marine market markets mart materials meats mechanical medical metals mills
    minerals mining mortgage moving networks nursery nutrition oil optical outlet outreach packaging
    painting parts petroleum pharma pharmaceuticals pharmacy photography pizza plastics pools
    printing produce productions products pros publishing ranch recovery recycling relief
    renovations restaurant restoration sales salvage seafood securities shop software solar spa
    specialists steel storage store studio surgical tech technology telecom timber tire tires title
    tools tours transportation travel wealth welding wellness wireless works"""
)
# Words outside the dictionary that name a line of business, as in "hospice care".
SECTOR_WORDS = TRADE_WORDS | parse_words(
    """acupuncture airfare alimony artwork asbestos asphalt botox bridal bullion burial camper
    catalytic cattle charter chimney cigarette concierge copier curbside diabetic dialysis
    dispensary dorm drone dropship duct earthquake ecommerce eldercare esports fertilizer fireworks
    gemstone genetic gig golf grain gutter hemp herbal horse hospice insulin lawn metaverse mover
    neobank orthotic pallet peptide pest podcast poker poultry rideshare scooter semiconductor
    sportsbook steroid surrogacy tattoo telehealth telemedicine textile tornado vintage vitamin
    webcam wheelchair wildfire wine yacht"""
)
# Words that end the name of a public body, a location or an event.
PUBLIC_NAME_WORDS = parse_words(
    """act administration agency airport ave avenue bank beach blvd boulevard bureau center centre
    church city college commission county court department district division island islands office
    police program protection reserve road security service state states street team treasury union
    university valley"""
)
PLACE_WORDS = parse_words(
    """africa african alabama alaska america american angeles arabia arizona arkansas asia asian
    atlanta australia australian bay boston brazil britain british california cambodia canada
    canadian carolina cayman chicago china chinese colombia colorado connecticut cyprus dakota
    dallas delaware denver detroit dominican dubai emirates england english europe european florida
    france french georgia german germany ghana hawaii hong houston idaho illinois india indian
    indiana iowa iran ireland israel italian italy jamaica jamaican japan japanese jersey kansas
    kentucky kenya kingdom kong korea korean lagos london louisiana maine malaysia maryland
    massachusetts mexican mexico miami michigan minnesota mississippi missouri montana myanmar
    nebraska nevada nigeria nigerian ohio oklahoma oregon orleans pacific pakistan panama paris
    pennsylvania philadelphia philippines puerto rico riyadh romania romanian russia russian san
    saudi seattle singapore spain spanish tennessee texas thailand toronto turkey uae uk ukraine usa
    utah vegas vermont vietnam washington wisconsin wyoming york zealand"""
)
# Brands, products, places and calendar words, which describe a pattern more often than a party.
WELL_KNOWN_WORDS = PLACE_WORDS | parse_words(
    """airbnb airpods amazon amex android anydesk att august barclays binance bofa cashapp cbp cfpb
    chase chime christmas citi citibank coinbase comcast costco craigslist cvs dea depot dhl directv
    disney dmv docusign ebay equifax ethereum experian facebook fargo fbi fdic fedex fednow fedwire
    ftc geek gmail google hilton hinge hotmail hsbc icloud instagram ios ipad iphone itunes jpmorgan
    kraken linkedin lyft macbook march marriott mastercard mcafee microsoft monero moneygram
    moneypak netflix norton ofac outlook paypal pro publishers quickbooks revolut robinhood samsung
    sepa skype snapchat squad ssa steam teamviewer tether tiktok tinder toyota tron twitter uber ups
    usdc usdt usps venmo verizon walgreens walmart wechat whatsapp xfinity yahoo youtube zoom"""
)
WELL_KNOWN_NAMES = frozenset(
    name.replace("-", " ")
    for name in parse_words(
        """apple-cash best-buy capital-one cash-app clearing-house fannie-mae freddie-mac green-dot
        money-gram navy-federal super-bowl western-union"""
    )
)
