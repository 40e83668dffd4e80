import pytest


@pytest.fixture(scope="session", params=[False, True], ids=["exact", "vectors"])
def has_word_vectors(request):
    if request.param:
        request.getfixturevalue("hub_word_table")
    return request.param
