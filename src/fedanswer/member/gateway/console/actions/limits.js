// The members that the person leaves out until a daily limit resets.

import { state, updateState } from "../state.js";

export const excludeLimitedSilos = ({ code, silos, resets_at }) =>
  updateState({ limits: [...state.limits, { code, silos, resets_at }] });

export const includeLimitedSilos = () => updateState({ limits: [] });

/** A member whose lookups are spent still answers a question that has none. */
export function listLimitedSilos(hasLookups) {
  const limits = state.limits.filter(
    ({ code, resets_at }) =>
      new Date(resets_at) > new Date() && (hasLookups || code !== "lookup_limit_exceeded"),
  );
  return [...new Set(limits.flatMap((limit) => limit.silos))];
}
