import random

from fedanswer.common.protocol.document import Document
from fedanswer.member.disclosure import disclose_document, disclose_documents, split_sentences

SENTENCES = [
    "We filed a SAR on Monday.",
    "It names two brothers.",
    "Card 4539 1488 0343 6467 paid Mr. Lee.",
    "Account 48392017 received a wire.",
    "Who called?",
    "",
]


def test_result_does_not_depend_on_the_batch():
    generator = random.Random(0)
    documents = [
        Document(
            str(index),
            generator.choice(" \n").join(generator.choices(SENTENCES, k=3)),
            is_restricted=generator.random() < 0.2,
        )
        for index in range(700)
    ]
    results = list(disclose_documents(documents))
    assert results == list(map(disclose_document, documents))
    for document, result in zip(documents, results, strict=True):
        assert result.sentence_spans == split_sentences(result.text)
        assert not (document.is_restricted and result.text)
        assert "SAR" not in result.text
        assert "1488" not in result.text
