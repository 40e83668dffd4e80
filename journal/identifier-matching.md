# Matching identifiers and names

This entry describes the analyzer of `28f1b5c`, and its experiments run at that commit. [Its replacement](analyzer.md) has its own entry.

## Problem

Plain BM25 found 55% of the members that held an identifier, because each bank formats it
differently. The targets are 99.5% of holders, and at most 1% false matches for an identifier with
one digit changed, on formats that we have not seen.

Later changes and their figures are in `independent-text-evaluation.md`.

## Design

Documents are indexed without deciding what anything is. Each range of adjacent groups gets a term
for its characters without separators, so `4839 2017 4455 3 times` holds `483920174455`. All
decisions are made on the question, which has more context and needs no new index when a rule changes.

| Option | Outcome |
|---|---|
| A parser for each kind (phonenumbers, python-stdnum) | Not built. It needs a region for national numbers, rejects fictitious ones, and leaves unfamiliar formats unsolved. |
| A phrase of the groups as typed | Not built alone: regrouping defeats it, and a prefix of a longer number matches. It remains as an alternative for codes with letters. |
| A joined key for each range of groups | Chosen. |
| A named-entity model | Not built. Members would have to approve it as enclave code, and planning has a budget of tens of microseconds. |

Three false matches needed rules of their own:

- Without stop words, `Ana Lopez and Jose Ruiz` holds the phrase `Lopez, Jose`. A boundary term now
  separates capitalized words across a stop word. Lower-case documents do not get it.
- Stemming and inversion together make `Robert Williams` equal `William Roberts`. Given names and
  their forms in -s are not stemmed.
- Indexing the national part of `+44 20 7946 0958` lets `+33 20 7946 0958` match it. That part has a
  marked key, which only a question without a country code searches. Ranges of groups leaked it
  again: excluding them took false telephone matches from 0.7% (seed 1) to 0.3% (seed 2).

## Results

`experiments/matching_on_faker.py` takes 1,500 values of each kind from ten Faker locales, and
formats the question and the document independently. Seeds 1 to 3 were used to find faults. Seed 4
was not; its values are new, but its ten phrasings are the same.

| Kind | Found, first run | False, first run | Found, seed 4 | False, seed 4 |
|---|---|---|---|---|
| Account, card, wallet, e-mail, IP, URL | 100% | 0% | 100% | 0% |
| Telephone | 99.8% | 0.7% | 100% | 0.1% |
| IBAN | 99.8% | 0% | 99.9% | 0% |
| Tax ID | 99.9% | 0% | 100% | 0.1% |
| Device | 99.7% | 0% | 99.9% | 0.1% |
| Unfamiliar code | 99.5% | 0% | 99.9% | 0% |
| Company | 100% | 1.5% | 100% | 0% |
| Person | 97.7% | 0.5% | 98.7% | 0.3% |

People miss the target. Half of the questions are in one letter case, and most inspected misses are
such names with a part that is also an English word (`dev kannan`, `CARRIE HILL`). They become
ranking words, which the experiment counts as a miss although the search may still find the holder.

## The wrong guess: unlisted words are names

The first planner read two adjacent words outside its dictionary as a name. `massage parlor` and
`mitochondrial membrane` became required phrases, which gives a false all-clear. The two errors are
not symmetric: a name read as words still ranks. So each mention now states how many topic words it
tolerates (`Mention.max_topic_words`), and a lower-case pair needs a known name or a cue.

| Questions that were restricted | Before | After |
|---|---|---|
| 809 SciFact claims | 35 | 7 |
| 612 XQuAD questions | 37 | 8 |
| 6,000 CFPB complaints, pasted | 536 | 409 |
| 1,432 robocall transcripts, pasted | 230 | 172 |

These sets were used for tuning. Many of the remaining complaints and transcripts do hold a
telephone number, a domain or a company. The first tightening cost two points of people (98.3% to
96.3%); more cues recovered them. A full English word list would help both sides, at the price of
one more enclave dependency. The present lists are model-written.

An amount beside an account was first a second identifier. Holding either is a match, so an account
with one digit changed would have matched through the amount. It now counts only in a list.
