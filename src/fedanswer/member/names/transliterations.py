"""Spellings of one name that differ by more than one edit, or that are each established."""

GROUPS = [
    set(group.split())
    for group in """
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
    """.split(",")  # noqa: SIM905
]
