// Which members hold each subject of some answers, and how far that subject was searched.

import { listMatches } from "./answers.js";
import { formatFilters } from "./messages.js";
import { describeSubject } from "./query.js";

/** Returns the filters, absent members and caveats that no search of a subject has made up for. */
function summarizeSearches(allSearches) {
  const unfiltered = allSearches.filter((search) => !search.filters);
  const searches = unfiltered.length ? unfiltered : allSearches;
  const isAlwaysAbsent = (silo) => searches.every((search) => search.silos.has(silo));
  return {
    filters: [...new Set(searches.map((search) => search.filters))].filter(Boolean),
    unsearchedSilos: [...(searches[0]?.silos ?? [])].filter(isAlwaysAbsent),
    caveats: [...new Set(searches.flatMap((search) => search.caveats))],
  };
}

/** Returns `holder` with a `finding` of a search that saw only some of its records. */
function addFinding(holder, finding, isIncrement) {
  const newCount = finding.references.filter((each) => !holder.references.includes(each)).length;
  const uncitedCount = Math.max(0, (finding.record_count ?? 0) - finding.references.length);
  const count = (holder.record_count ?? 0) + (isIncrement ? newCount + uncitedCount : 0);
  return {
    ...(holder.is_partial > finding.is_partial ? finding : holder),
    record_count: Math.max(count, finding.record_count ?? 0),
    references: [...holder.references, ...finding.references],
  };
}

/** Records the search of one subject. The holders that a whole one does not find again are former. */
function addSearch({ searches, holders }, search, contributedSilos) {
  searches.push(search);
  for (const silo of search.filters ? [] : contributedSilos) {
    if (holders.has(silo) && !search.silos.has(silo)) holders.get(silo).isFormer = true;
  }
}

/**
 * Returns each subject of `answers`, which are newest first, with what is known of each holder.
 * `subjectIds` is that of a case's overview, and is needed for more than one answer.
 */
export function listHoldings(answers, subjectIds) {
  const holdings = new Map();
  const getHolding = (id, label) =>
    holdings.get(id) ?? holdings.set(id, { id, label, holders: new Map(), searches: [] }).get(id);
  const listSubjectHoldings = ({ id, query }) =>
    (query?.subjects ?? []).map((subject, index) =>
      getHolding(subjectIds?.[id][index] ?? index, describeSubject(subject)),
    );
  answers.forEach(listSubjectHoldings); // The newest answer gives the order and the labels.
  for (const answer of answers.toReversed()) {
    const { query, page, citations, audit, coverage } = answer;
    const subjectHoldings = listSubjectHoldings(answer);
    // A later page omits the records of the earlier ones, so it cannot show that a subject has none.
    (page === 1 && coverage ? coverage.gaps : []).forEach((gaps, index) => {
      const search = {
        silos: new Set(gaps.flatMap((gap) => (gap.is_universal ? [] : gap.silos))),
        caveats: gaps.filter((gap) => gap.is_universal).map((gap) => gap.reason),
        filters: formatFilters(query),
      };
      addSearch(subjectHoldings[index], search, answer.contributed);
    });
    for (const { silo, subjects, identifiers, is_partial } of listMatches(answer)) {
      // An answer of format 1 has only the labels of the held subjects.
      for (const held of subjects ?? identifiers.map((label) => ({ label, is_partial }))) {
        const { holders } = subjectHoldings[held.subject] ?? getHolding(held.label, held.label);
        const finding = {
          ...held,
          silo,
          askedAt: audit.asked_at,
          isPartOfQuestion: query?.subjects[held.subject].is_partial,
          references: (held.citations ?? []).map((number) => citations[number - 1].reference),
        };
        const holder = holders.get(silo);
        const isIncrement = page === 1 && Boolean(query?.imported_since);
        const isKnown = holder && !holder.isFormer;
        holders.set(silo, isKnown ? addFinding(holder, finding, isIncrement) : finding);
      }
    }
  }
  const compareGrades = (first, second) => first.is_partial - second.is_partial;
  return [...holdings.values()]
    .filter(({ holders, searches }) => holders.size || searches.length)
    .map(({ id, label, holders, searches }) => ({
      id,
      label,
      holders: [...holders.values()].filter((holder) => !holder.isFormer).sort(compareGrades),
      formerHolders: [...holders.values()].filter((holder) => holder.isFormer),
      ...summarizeSearches(searches),
    }));
}
