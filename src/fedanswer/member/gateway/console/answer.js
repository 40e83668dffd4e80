// One answer: its summary, the matching members with their citations, and the exports.

import { getAnswerPath, sendRequest } from "./api.js";
import { renderAttestation } from "./attestation.js";
import { renderCoverage } from "./coverage.js";
import {
  createButton,
  createDescriptionList,
  createDisclosure,
  createElement,
  createNotice,
  formatCount,
  formatTime,
} from "./dom.js";

const EMAIL_ADDRESS = /^[\w.+-]+@[\w.-]+$/;
const PARTIAL_MATCH_LABEL = "Partial match: it lacks some of the words and may be unrelated.";
// These would let an excerpt display the digits of an account number in another order.
const BIDIRECTIONAL_CONTROLS = /[\u202a-\u202e\u2066-\u2069]/g;

/** Returns the result in one line. It never says "no member" while a silo was not searched. */
export function summarizeAnswer({ matches, contributed, audit }) {
  const fullMatches = matches.filter((match) => !match.is_partial);
  const otherCount = fullMatches.filter((match) => match.silo !== audit.member).length;
  if (otherCount) {
    const verb = otherCount === 1 ? "has" : "have";
    return `${formatCount(otherCount, "other member")} ${verb} matching records`;
  }
  const siloCount = Object.keys(audit.outcomes).length;
  const scope =
    contributed.length < siloCount
      ? ` among the ${contributed.length} of ${siloCount} members searched`
      : "";
  if (fullMatches.length) return `Only your institution matches${scope}`;
  return (matches.length ? "Only partial matches" : "No matching records") + scope;
}

async function downloadReceipt(answer) {
  const response = await sendRequest(`${getAnswerPath(answer.id)}/receipt`);
  const href = URL.createObjectURL(await response.blob());
  const label = [answer.audit.case_reference.slice(0, 64), answer.audit.asked_at.slice(0, 19)];
  const download = `${["receipt", ...label].join("-").replace(/\W+/g, "-")}.json`;
  createElement("a", { href, download }).click();
  URL.revokeObjectURL(href);
}

function renderExcerpt(excerpt, spans = []) {
  // Spans count code points, whereas string indexes count UTF-16 units.
  const characters = [...excerpt.replace(BIDIRECTIONAL_CONTROLS, "\ufffd")];
  const getText = (start, end) => characters.slice(start, end).join("");
  const parts = spans.map(([start, end], index) => [
    createElement("mark", {}, getText(start, end)),
    getText(end, spans[index + 1]?.[0]),
  ]);
  return createElement("blockquote", { dir: "auto" }, getText(0, spans[0]?.[0]), parts);
}

function renderCitation({ number, excerpt, reference }, highlights) {
  const label = excerpt ? "Reference " : "No excerpt. Reference ";
  return createElement(
    "li",
    { className: "citation" },
    createElement("span", { className: "muted" }, `[${number}]`),
    createElement(
      "div",
      {},
      excerpt && renderExcerpt(excerpt, highlights[number]),
      createElement("p", { className: "muted small" }, label, createElement("code", {}, reference)),
    ),
  );
}

function renderMatch(match, answer, highlights = {}) {
  const { silo, contact, identifiers, citations, is_partial } = match;
  const renderTag = (text) => createElement("bdi", { className: "tag" }, text);
  const ownLabel = createElement("span", { className: "muted small" }, " (your institution)");
  const items = citations.map((number) => renderCitation(answer.citations[number - 1], highlights));
  return createElement(
    "article",
    { className: "card stack", ariaLabel: silo },
    createElement(
      "div",
      { className: "row spread" },
      createElement("h3", {}, silo, silo === answer.audit.member && ownLabel),
      EMAIL_ADDRESS.test(contact)
        ? createElement("a", { className: "small", href: `mailto:${contact}` }, contact)
        : createElement("bdi", { className: "small" }, contact),
    ),
    is_partial && createElement("p", { className: "muted small" }, PARTIAL_MATCH_LABEL),
    identifiers.length &&
      createElement("p", { className: "row muted small" }, "Holds", identifiers.map(renderTag)),
    createElement("ol", { className: "plain stack" }, items),
  );
}

function renderIncompleteNotice({ question, audit, excluded, missed_deadline }, askQuestion) {
  const absentCount = missed_deadline.length + excluded.length;
  if (!absentCount) return null;
  const { purpose, case_reference, since, until } = audit;
  const request = { question, purpose, case_reference, since, until, exclude_silos: excluded };
  const askAgain = () => askQuestion({ ...request, wait_for_all: true });
  return createNotice(
    "warning",
    `${formatCount(absentCount, "member")} not searched.`,
    "There may be more matching records.",
    missed_deadline.length && createButton("Ask again and wait for all", askAgain),
  );
}

function renderSummary(answer, { askQuestion, showError }) {
  const { audit } = answer;
  const dates = [audit.since && `from ${audit.since}`, audit.until && `until ${audit.until}`];
  return createElement(
    "section",
    { className: "card stack", ariaLabel: "Summary" },
    createElement(
      "div",
      { className: "row spread" },
      createElement("h2", { id: "answer-heading", tabIndex: -1 }, summarizeAnswer(answer)),
      createElement(
        "div",
        { className: "row" },
        createButton("Print or save as PDF", () => window.print()),
        createButton("Export with receipt", () => downloadReceipt(answer).catch(showError)),
      ),
    ),
    createElement("p", { className: "question", dir: "auto", tabIndex: 0 }, answer.question),
    createDescriptionList({
      Asked: formatTime(audit.asked_at),
      Investigator: `${audit.member}/${audit.investigator}`,
      Purpose: audit.purpose,
      Case: audit.case_reference,
      "Dated records only": dates.filter(Boolean).join(" "),
    }),
    renderIncompleteNotice(answer, askQuestion),
  );
}

export function renderAnswer(answer, details, actions) {
  const savedText = createElement("p", { className: "saved-text" }, answer.text);
  const matches = createElement(
    "div",
    { className: "stack" },
    answer.matches.map((match) => renderMatch(match, answer, details.highlights)),
    createElement(
      "div",
      { className: "card" },
      answer.matches.length ? createDisclosure("Saved answer text", savedText) : savedText,
    ),
  );
  const evidence = createElement(
    "div",
    { className: "stack" },
    renderCoverage(answer),
    renderAttestation(answer, details.attestation),
  );
  const columns = createElement("div", { className: "columns" }, matches, evidence);
  return [renderSummary(answer, actions), columns];
}
