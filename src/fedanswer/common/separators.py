"""The boundaries that an importer writes into a document's text for the disclosure rules."""

# It follows a mail's body. It is ASCII whitespace, which no derived ID or content key includes.
ATTACHMENT_SEPARATOR = "\n\n\v\f\v\n\n"
