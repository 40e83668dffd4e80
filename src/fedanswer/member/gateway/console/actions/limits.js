// The members that the person leaves out until a daily limit resets.

import { isQualified } from "../query.js";
import { state, updateState } from "../state.js";

const MAX_GROUP_SIZE = 64; // The subjects of one question of a screening.
const QUALIFIER_SIZE = 0.25; // In subjects. A qualifier needs one passage, and a subject up to four.

/** Returns what a question needs of each daily limit, by the code of that limit's refusal. */
export function getQuestionSize(preview) {
  const subjects = preview?.query.subjects ?? [];
  const qualifiedCount = subjects.filter(isQualified).length;
  return {
    release_limit_exceeded: Math.max(1, subjects.length) + QUALIFIER_SIZE * qualifiedCount,
    lookup_limit_exceeded: preview?.lookups.length ?? 0,
  };
}

export const getListSize = (preview) => ({
  release_limit_exceeded: Math.min(MAX_GROUP_SIZE, preview?.subject_count ?? 1),
  lookup_limit_exceeded: preview?.lookup_count ?? 0,
});

export const excludeLimitedSilos = ({ code, silos, resets_at, size }) =>
  updateState({ limits: [...state.limits, { code, silos, resets_at, size }] });

export const includeLimitedSilos = () => updateState({ limits: [] });

/** A member that refused one question may still answer a smaller one. */
export function listLimitedSilos(size) {
  const limits = state.limits.filter(
    (limit) => new Date(limit.resets_at) > new Date() && size[limit.code] >= limit.size[limit.code],
  );
  return [...new Set(limits.flatMap((limit) => limit.silos))];
}
