# A remembered option dropped a program's explicit field

**Found by:** a model-written test of this release

**How it showed:** If the files of a source were imported with `--column is_deleted=` or `--column created_at=`, the SDK ignored that key. A deleted record stayed cited.

**Cause:** Only `id` and `type` overrode an empty declaration.

**Fix:** The exact name of any field does, `version` too, as in 0.5.0. The doubtful columns of the same record stay disabled.

**Cost:** A source can no longer disable a key with the exact name of a field for a program.

**Test:** `tests/importers/test_envelopes.py`
