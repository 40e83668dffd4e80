# Rows that differed only in a date column kept the latest date

**Found by:** a model-written review of [inferred dates](date-column-ignored-by-filter.md)

**How it showed:** A table without a key had the same alert in January and in June. `before February` did not list the holder.

**Cause:** An inferred date is no part of a row's ID, so such rows are one record, and a record had one date.

**Fix:** The record keeps the first and last date of each month, and is indexed once for each. That set does not depend on the order of the rows, so a recovery reproduces it.
The date cannot enter the ID, since retracted rows would return. A second ID for each further date would depend on the order.

**Cost:** Such a record is analyzed up to 24 times for each year that it spans, whenever it gains a date. Its repetitions are limited to 64 KiB, with the earliest and latest dates kept.
Keeping every day would analyze a daily alert 365 times on each day of its second year. So a filter that begins and ends inside one month can still miss it.

**Test:** `tests/ingest/test_searched_columns.py::test_earlier_date_of_rows_with_one_derived_id`
