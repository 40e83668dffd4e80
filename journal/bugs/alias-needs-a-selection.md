# A question about an alias needed a selection

**Found by:** a model-written test of the changes since 0.5.0

**How it showed:** `Have you seen the fraudster who goes by X?` was refused with `selection_required`.

**Cause:** Any definite description before a name suggested [the asker's own case](../remaining-leaks.md#questions-with-one-name).

**Fix:** `goes by`, `known as` and `calls himself` name the subject, as `named` does.

**Cost:** None. Of 22 direct questions by another author, 6 still need a selection that they did not need before, such as `Any mules such as X or Y?`.

**Test:** `tests/query/test_unselected_names.py::test_alias_after_a_definite_description_needs_no_selection`
