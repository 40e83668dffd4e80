# A health condition after a name in upper case is not masked

- **Found by:** A developer, with model-written lists.
- **Symptom:** The disclosure rules find nothing in `JOHN SMITH IS HIV POSITIVE`, and mask `HIV` in `John Smith is HIV positive`.
- **Cause:** `disclosure/health.py` masks only in a text that has a word for a person, or a name in title case.
- **Open:** No fix was tried outside screenings. The rules that keep `Ann Parkinson` and `Ada Okanoma` searchable also need title case, so they must
  change with it.
- **Test:** The xfail `tests/disclosure/test_upper_case_health.py`
