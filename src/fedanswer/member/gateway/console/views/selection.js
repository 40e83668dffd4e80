// The checkboxes with which the person selects the names and values that members may receive.

import { tags } from "../dom.js";
import { PART_KINDS } from "../messages.js";
import { renderButton, renderText, renderTruncated } from "./components.js";

const { bdi, div, h2, input, label, li, p, section, span, ul } = tags;

const VISIBLE_CANDIDATE_COUNT = 30;

/**
 * `select` is "all", "none", a list of numbers, or null before the person has decided.
 * `texts` has the `heading`, the `explanation` and the name of the button for `none`.
 */
export function renderSelection(candidates, select, setSelect, texts) {
  const allNumbers = candidates.map(({ number }) => number);
  const numbers = new Set(select === "all" ? allNumbers : Array.isArray(select) ? select : []);
  const toggleNumber = (toggled) => {
    const selected = allNumbers.filter((number) => numbers.has(number) !== (number === toggled));
    setSelect(selected.length ? selected : null);
  };
  const renderCandidate = ({ number, text, kind }) =>
    li(
      label(
        { class: "toggle" },
        input({
          type: "checkbox",
          checked: numbers.has(number),
          onchange: () => toggleNumber(number),
        }),
        span(
          `${number}. `,
          bdi(renderText(text)),
          span({ class: "muted small" }, ` · ${PART_KINDS[kind][0]}`),
        ),
      ),
    );
  const renderList = (items) => ul({ class: "plain candidates" }, items);
  const renderChoice = (text, value) =>
    renderButton(text, () => setSelect(value), { "aria-pressed": `${select === value}` });
  return section(
    {
      id: "selection",
      class: "stack compact",
      tabindex: -1,
      "aria-labelledby": "selection-heading",
    },
    h2({ id: "selection-heading", class: "minor" }, texts.heading),
    p({ class: "muted small" }, texts.explanation),
    renderTruncated(
      "candidates",
      renderList,
      candidates.map(renderCandidate),
      VISIBLE_CANDIDATE_COUNT,
    ),
    div({ class: "row" }, renderChoice("Select all", "all"), renderChoice(texts.none, "none")),
  );
}
