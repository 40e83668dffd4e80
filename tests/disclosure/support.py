from unittest.mock import patch

from fedanswer.member.disclosure import disclose_text, masking


def disclose_recognized(*arguments):
    """Return the `disclose_text` of `arguments` without the masks of unlabelled values."""
    with patch.object(masking, "find_denied_masks", return_value=[]):
        return disclose_text(*arguments)


def get_quotable_text(disclosed):
    """Return the sentences of `disclosed` that are in none of its unquoted spans."""
    unquoted = {span[:2] for span in disclosed.unquoted_spans}
    spans = [span for span in disclosed.sentence_spans if span not in unquoted]
    return " ".join(disclosed.text[start:end] for start, end in spans)
