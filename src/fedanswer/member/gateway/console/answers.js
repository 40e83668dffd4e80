// What an answer says about each member.

import { getSubjectLabel } from "./query.js";

/**
 * Returns, for each subject of `answer`, the `silos` that did not search all records for it, and
 * the `caveats` that hold at every member. It is the rule of member/answers/coverage.py.
 */
export function listGaps({ query, not_searched = [], missed_deadline, excluded }) {
  const labels = (query?.subjects ?? []).map(getSubjectLabel);
  const isUnsent = (item) =>
    query.not_searched.some(({ text, reason }) => text === item.text && reason === item.reason);
  return labels.map((label) => {
    // A member's omission that names no subject concerns all of them.
    const omissions = not_searched.filter(
      (item) =>
        (item.text === label || (item.silos && !labels.includes(item.text))) && !isUnsent(item),
    );
    return {
      silos: new Set([
        ...missed_deadline,
        ...excluded,
        ...omissions.flatMap((item) => item.silos ?? []),
      ]),
      caveats: omissions.filter((item) => !item.silos).map((item) => item.reason),
    };
  });
}

/** Returns whether `silo` replied, and may hold a record that it did not search. */
export const isPartlySearched = (answer, silo) =>
  answer.not_searched?.some((item) => item.silos?.includes(silo)) ||
  listGaps(answer).some(({ caveats }) => caveats.length);

/** Returns the references of a match: its citations, and those of its uncited subjects. */
export function listReferences({ citations, subjects = [] }, answer) {
  const uncitedSubjects = subjects.filter((held) => held.reference && !held.citations.length);
  return [...citations.map((number) => answer.citations[number - 1]), ...uncitedSubjects];
}

/** A later page of record format 2 also lists the members whose records are on earlier pages. */
export const listMatches = (answer) =>
  answer.page > 1
    ? answer.matches.filter((match) => listReferences(match, answer).length)
    : answer.matches;

/** Omits each answer that another of `answers` completes with late replies. */
export function omitSuperseded(answers) {
  const supersededIds = new Set(answers.map((answer) => answer.previous_answer_id));
  return answers.filter((answer) => !supersededIds.has(answer.id));
}
