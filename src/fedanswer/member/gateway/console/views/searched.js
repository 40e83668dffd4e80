// What a query searches and omits, and which members hold each subject.

import { tags } from "../dom.js";
import { formatList, formatRecordCount, REASONS } from "../messages.js";
import { renderTag, renderText, renderTruncated } from "./components.js";

const { bdi, div, li, p, span, strong, table, tbody, td, th, thead, tr, ul } = tags;

const VISIBLE_HOLDER_COUNT = 5;

export const renderGrade = (isPartial) =>
  span({ class: `grade ${isPartial ? "partial" : "matched"}` }, isPartial ? "Possible" : "Match");

export function renderPattern({ pattern, negated_terms }) {
  const renderTerm = (term) =>
    renderTag(negated_terms.includes(term) ? `not ${term}` : term, "neutral");
  return pattern && div({ class: "row tags" }, pattern.split(" ").map(renderTerm));
}

export function renderNotSearched(notices, renderAction) {
  const renderItem = (notice) => {
    const location = notice.silos?.length ? ` at ${formatList(notice.silos)}` : "";
    return li(
      { class: "row spread" },
      p("“", bdi(renderText(notice.text)), `”${location}. `, notice.reason),
      renderAction(notice),
    );
  };
  return (
    notices.length &&
    div(
      { class: "notice warning small not-searched" },
      strong("Not searched"),
      ul({ class: "plain stack compact" }, notices.map(renderItem)),
    )
  );
}

/** Returns why `holder` has its grade. */
function describeHolder({
  record_count,
  spelling,
  reasons = [],
  found = [],
  not_found = [],
  isPartOfQuestion,
}) {
  const isRespelled =
    spelling && !found.some((part) => part.toLowerCase() === spelling.toLowerCase());
  const notes = [
    record_count && formatRecordCount(record_count),
    isRespelled && `as “${spelling}”`,
    found.length > 1 && `with ${formatList(found.slice(1))}`,
    not_found.length && `without ${formatList(not_found)}`,
    isPartOfQuestion && "only part of what was asked",
    ...reasons.map((reason) => REASONS[reason]),
  ];
  return notes.filter(Boolean).join(" · ");
}

/** Renders the result of listHoldings. `renderSource` gives each holder's last element. */
export function renderHoldings(holdings, ownMember, renderSource = () => null) {
  const renderHolder = (holder) =>
    li(
      renderGrade(holder.is_partial),
      p(
        strong(holder.silo),
        holder.silo === ownMember && " (you)",
        span({ class: "muted" }, " ", renderText(describeHolder(holder)), " "),
        renderSource(holder),
      ),
    );
  const renderList = (items) => ul({ class: "plain holders" }, items);
  const renderRow = ({ label, holders }) =>
    tr(
      th({ scope: "row" }, bdi(renderText(label))),
      td(
        holders.length
          ? renderTruncated(label, renderList, holders.map(renderHolder), VISIBLE_HOLDER_COUNT)
          : span({ class: "muted" }, "At no searched member"),
      ),
    );
  return (
    holdings.length &&
    table(
      { class: "holdings", "aria-label": "Subjects" },
      thead(tr(th({ scope: "col" }, "Searched for"), th({ scope: "col" }, "Held by"))),
      tbody(holdings.map(renderRow)),
    )
  );
}
