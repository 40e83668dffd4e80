"""Spellings of one name that differ by more than one edit, or that are each established."""


def _parse_groups(text: str) -> dict[str, set[str]]:
    return {name: set(group.split()) for group in text.split(",") for name in group.split()}


SPELLINGS = _parse_groups(
    """
    muhammad muhammed mohammad mohammed mohamad mohamed muhamad mohd, ahmad ahmed, mahmud mahmoud
    mahmood, husayn hussein hussain husain hossein hosein, yusuf yousef youssef yousuf yusef,
    umar omar, uthman othman osman usman, usama osama, khalid khaled, tariq tarek tarik tareq,
    mustafa moustafa mostafa, sayyid sayed syed seyed seyyed, said saeed, qasim kassem kasim qassem,
    abd abdul abdel abdal abdol, nasir nasser naser, jamal gamal djamel, karim kareem,
    sulayman suleiman sulaiman soleiman, aisha ayesha aicha, fatima fatma fatemeh, layla leila,
    aleksandr alexander alexandr aleksander oleksandr alyaksandr aliaksandr, sergey sergei serhiy
    serhii siarhei sergej, aleksey alexey alexei aleksei oleksiy, andrey andrei andriy andrii,
    dmitry dmitri dmitriy dmitrii dmytro dzmitry, yevgeny evgeny evgeniy evgenii yevhen,
    yury yuri yuriy iurii, mikhail mykhailo mikhailo, nikolay nikolai mykola, pavel pavlo,
    vladimir volodymyr uladzimir, igor ihor, oleg oleh, olga olha, elena yelena olena,
    ekaterina yekaterina kateryna, yulia yuliya iuliia julia, chowdhury choudhury chaudhry
    choudhary chaudhary
    """
)

# One person may use several names of a group, which are translations or Korean romanizations.
# They are more often different people's, so they give only a possible match.
EQUIVALENTS = _parse_groups(
    """john jean juan sean johann giovanni, joseph jose josef giuseppe yusuf, peter pedro pierre
    pietro, paul pablo paolo, michael miguel michel, anthony antoine antonio anton, george jorge
    georges, william guillermo guillaume wilhelm, charles carlos, henry enrique henri,
    edward eduardo, richard ricardo, andrew andres, stephen esteban, moses moise moises musa,
    abraham ibrahim, jo cho, jong jeong jung chong chung, jang chang, jin chin, jun chun, ju chu,
    chol chul cheol, choe choi, pak park, ri yi lee rhee, kwang gwang, kyong kyung gyeong"""
)
