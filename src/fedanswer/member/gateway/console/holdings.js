// Which members hold each subject of some answers, and how far that subject was searched.

import { listMatches } from "./answers.js";
import { formatFilters } from "./messages.js";
import { describeSubject, getSubjectLabel } from "./query.js";

/** Returns, for each subject of `answer`, the members that did not search all records for it. */
function listUnsearchedSilos({ query, not_searched, missed_deadline, excluded }) {
  const labels = query.subjects.map(getSubjectLabel);
  return labels.map((label) => {
    // An omission that names no subject concerns all of them.
    const omissions = not_searched.filter(({ text }) => text === label || !labels.includes(text));
    const silos = omissions.flatMap((omission) => omission.silos ?? []);
    return new Set([...missed_deadline, ...excluded, ...silos]);
  });
}

/** Returns the filters and the absent members that no search of a subject has made up for. */
function summarizeSearches(allSearches) {
  const unfiltered = allSearches.filter((search) => !search.filters);
  const searches = unfiltered.length ? unfiltered : allSearches;
  const isAlwaysAbsent = (silo) => searches.every((search) => search.silos.has(silo));
  return {
    filters: [...new Set(searches.map((search) => search.filters))].filter(Boolean),
    unsearchedSilos: [...(searches[0]?.silos ?? [])].filter(isAlwaysAbsent),
  };
}

/**
 * Returns each subject of `answers` with the best finding of each holder. `subjectIds` is that of a
 * case's overview, and is needed for more than one answer.
 */
export function listHoldings(answers, subjectIds) {
  const holdings = new Map();
  const getHolding = (id, label) =>
    holdings.get(id) ?? holdings.set(id, { id, label, holders: new Map(), searches: [] }).get(id);
  for (const answer of answers) {
    const { id, query, page } = answer;
    const subjectHoldings = (query?.subjects ?? []).map((subject, index) =>
      getHolding(subjectIds?.[id][index] ?? index, describeSubject(subject)),
    );
    // A later page omits the records of the earlier ones, so it cannot show that a subject has none.
    if (page === 1) {
      listUnsearchedSilos(answer).forEach((silos, index) =>
        subjectHoldings[index].searches.push({ silos, filters: formatFilters(query) }),
      );
    }
    for (const { silo, subjects, identifiers, is_partial } of listMatches(answer)) {
      // An answer of format 1 has only the labels of the held subjects.
      for (const finding of subjects ?? identifiers.map((label) => ({ label, is_partial }))) {
        const { holders } =
          subjectHoldings[finding.subject] ?? getHolding(finding.label, finding.label);
        const isBetter = !holders.has(silo) || holders.get(silo).is_partial > finding.is_partial;
        const isPartOfQuestion = query?.subjects[finding.subject].is_partial;
        if (isBetter) holders.set(silo, { ...finding, silo, isPartOfQuestion });
      }
    }
  }
  return [...holdings.values()]
    .filter(({ holders, searches }) => holders.size || searches.length)
    .map(({ id, label, holders, searches }) => ({
      id,
      label,
      holders: [...holders.values()].sort((first, second) => first.is_partial - second.is_partial),
      ...summarizeSearches(searches),
    }));
}
