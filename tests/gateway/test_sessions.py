from fedanswer.member.gateway.sessions import MAX_SESSIONS_PER_PERSON, Person, SessionTable

ALICE, BOB = Person("1", "Alice"), Person("2", "Bob")


def test_session_expires():
    sessions = SessionTable(lifetime_s=10)
    token = sessions.create_session(ALICE, now_s=100)
    assert sessions.get_person(token, now_s=109) == ALICE
    assert sessions.get_person(token, now_s=110) is None


def test_repeated_sign_in_evicts_only_that_persons_oldest_session():
    sessions = SessionTable(lifetime_s=10)
    people = [BOB] + [ALICE] * (MAX_SESSIONS_PER_PERSON + 1)
    tokens = [sessions.create_session(person, now_s=0) for person in people]
    assert [sessions.get_person(token, now_s=1) for token in tokens] == [BOB, None, *people[2:]]
