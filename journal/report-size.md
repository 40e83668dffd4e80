# The size of a report

## Problem

A cell of 307 bytes enters the operator's machines twice: at its leaf, and at its root. At 2,700 members and 1,500 queries/s, that is 226 MB/s into each of 11 machines.
Nearly all cells are misses, but a frame's size may not depend on who matched.

## Options

Bytes are those of a cell between leaf and root, on the national recording with 22 leaves. Only the rows in bold were built.

| Every silo's | Only in a query's slots | Bytes | Cost |
|---|---|---|---|
| **Whole cell** | | **307** | |
| **Grades, features and references** | **Text** | **204** | Once the slots are full, a holder can lose its excerpt and spelling |
| Grades, features and the first reference | Text and later references | About 170 | The answer would not know of the later citations, and could deny a next page |
| Grades and term statistics | All else | About 140 | Citations would depend on how silos are divided among leaves |

A report has 10 slots for each query, and its silos' share of 256, from where an answer's record describes no subject anyway. Members with full excerpts always have one.
The leaf orders holders as the root does, after those of `excerpt_silos`. A pattern keeps whole cells, since only the root can grade them.

`python -m journal.experiments.report_slots RECORDING` composes both ways. All 256 queries had identical findings, with 6 leaves and with 22. Only the account that 30% hold filled its slots.

**This weakens an invariant.** Words that only rank are scored on statistics that a leaf lacks. So if such a query has about 300 holders or more, which of them are quoted can depend on the division into reports.
So can a spelling, when one leaf has far more than its share of the holders. Grades and references cannot.

The slots save no CPU time in the processes: [selecting them](leaves.md#what-each-change-gained) costs what the smaller frames save. They save a sixth of a machine's input, which its kernel and tunnel pay for.

## Not built

- **Slots on the silo's hop** would save another 100 bytes, but only if a batch's queries shared them. Limiting each asking member to a few would keep one member from probing for others' hits. One query would still depend on others.
- **Fetching text after the composition** needs a second exchange with every leaf, and frames cost more than bytes.
- A smaller reserve for further subjects' spellings would save 15 bytes on the silo's hop.

A wrong guess: that bytes would limit the service first. At 125 MB/s a machine it collapsed from resends and reports, with a quarter of its cores idle.
