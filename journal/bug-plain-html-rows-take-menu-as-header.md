# A row of tabs labelled a form below it

**Found by:** an independent, model-written test of this release's changes to the readers.

**How it showed:** `Cards: K4820917` was quoted.

**Cause:** A first row of known words was a header, even above pairs of labels and values.

**Fix:** Such pairs with a secret's label take no header, in every format. The same report shows that a row of `div` elements with a statement about a SAR is withheld whole. That stays: it is how a `table` row is read, and its other cells name the SAR's subject.

**Cost:** None.

**Test:** `test_secrets_are_masked_and_the_account_is_whole` in `tests/importers/test_html_layout.py`.
