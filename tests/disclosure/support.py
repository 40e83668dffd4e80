from unittest.mock import patch

from fedanswer.member.disclosure import disclose_text, masking


def disclose_recognized(*arguments):
    """Return the `disclose_text` of `arguments` without the masks of unlabelled values.

    Those masks must leave each value of seven or more digits searchable.
    """
    with patch.object(masking, "find_denied_masks", return_value=[]):
        recognized = disclose_text(*arguments)
    disclosed = disclose_text(*arguments)
    hidden = {each.text for each in disclosed.redactions if each not in recognized.redactions}
    hidden -= {value.spelling for value in disclosed.masked_values}
    assert all(sum(map(str.isdigit, text)) < 7 for text in hidden), hidden
    return recognized


def get_quotable_text(disclosed):
    """Return the sentences of `disclosed` that are in none of its unquoted spans."""
    unquoted = {span[:2] for span in disclosed.unquoted_spans}
    spans = [span for span in disclosed.sentence_spans if span not in unquoted]
    return " ".join(disclosed.text[start:end] for start, end in spans)
