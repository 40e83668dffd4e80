// The coverage grid: what each silo of the roster did. A symbol accompanies every color.

import { createElement } from "./dom.js";

const MAX_NAMED_SILOS = 16;
const STATES = {
  matched: { label: "Matched", symbol: "✓" },
  partial: { label: "Partial match", symbol: "~" },
  unmatched: { label: "No match", symbol: "–" },
  missed: { label: "Missed", symbol: "!" },
  excluded: { label: "Excluded", symbol: "×" },
};
const REASON_BY_OUTCOME = {
  timeout: "did not reply in time",
  disconnected: "was not connected",
  malformed_reply: "sent an invalid reply",
  superseded: "restarted during the search",
  suspended: "is suspended, or its registration has lapsed",
  recovering: "is recovering after a restart",
  paused: "is paused by its administrator",
  overloaded: "was overloaded",
  truncated: "did not finish its search",
  failed: "had a search error",
  unsupported_filter: "does not support a filter of this question",
  expired: "received the question too late",
  limit_below_minimum: "has a daily limit below the agreed minimum",
  quota_forfeited: "forfeited your daily limit in repeated restarts",
  policy_mismatch: "has another version of the policy",
  excluded: "was excluded at your request",
};

function getState(answer, silo) {
  const match = answer.matches.find((item) => item.silo === silo);
  if (match) return match.is_partial ? "partial" : "matched";
  if (answer.contributed.includes(silo)) return "unmatched";
  return answer.excluded.includes(silo) ? "excluded" : "missed";
}

function renderSymbol(state) {
  const properties = { className: `symbol ${state}`, ariaHidden: "true" };
  return createElement("span", properties, STATES[state].symbol);
}

function renderCell(silo, state) {
  const { label } = STATES[state];
  return createElement(
    "li",
    { title: `${silo}: ${label}` },
    renderSymbol(state),
    createElement("span", { className: "silo-name" }, silo),
    createElement("span", { className: "visually-hidden" }, `: ${label}`),
  );
}

function renderNameToggle(grid) {
  grid.classList.add("compact");
  const onchange = (event) => grid.classList.toggle("compact", !event.target.checked);
  const checkbox = createElement("input", { type: "checkbox", onchange });
  return createElement("label", { className: "toggle no-print" }, checkbox, "Show names");
}

export function renderCoverage(answer) {
  const { outcomes } = answer.audit;
  const silos = Object.keys(outcomes);
  const states = silos.map((silo) => getState(answer, silo));
  const cells = silos.map((silo, index) => renderCell(silo, states[index]));
  const grid = createElement("ul", { className: "plain coverage", ariaLabel: "Members" }, cells);
  const legend = Object.entries(STATES).map(([state, { label }]) => {
    const count = states.filter((value) => value === state).length;
    return createElement("li", {}, renderSymbol(state), `${label}: ${count}`);
  });
  const reasons = [...answer.missed_deadline, ...answer.excluded].map((silo) => {
    const reason = REASON_BY_OUTCOME[outcomes[silo]] ?? `reported ${outcomes[silo]}`;
    return createElement("li", {}, createElement("strong", {}, silo), ` ${reason}.`);
  });
  return createElement(
    "section",
    { className: "card stack small", ariaLabel: "Coverage" },
    createElement(
      "div",
      { className: "row spread" },
      createElement("h3", {}, `${answer.contributed.length} of ${silos.length} searched`),
      silos.length > MAX_NAMED_SILOS && renderNameToggle(grid),
    ),
    grid,
    createElement("ul", { className: "plain legend", ariaLabel: "Totals" }, legend),
    reasons.length && createElement("ul", { className: "plain" }, reasons),
  );
}
