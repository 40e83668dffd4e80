// One answer: the headline, what was searched and who holds it, and then the evidence.

import { askAboutSubject, askAgain, askNextPage, editQuestion } from "../actions/asking.js";
import { downloadReceipt, openShareDialog } from "../actions/casework.js";
import { expandLists, setDialog } from "../actions/commands.js";
import { getFragment } from "../actions/navigation.js";
import { getCaseReference, listMatches } from "../answers.js";
import { focusElement, tags } from "../dom.js";
import { listHoldings } from "../holdings.js";
import {
  countOmissions,
  formatCount,
  formatDates,
  formatList,
  formatTime,
  summarizeAnswer,
} from "../messages.js";
import { getPerson, getRequest, state } from "../state.js";
import { renderAttestation } from "./attestation.js";
import {
  getDisplayName,
  renderButton,
  renderDescriptions,
  renderDisclosure,
  renderNotice,
  renderText,
  renderTruncated,
} from "./components.js";
import { renderCoverage } from "./coverage.js";
import { renderMatch, renderReference } from "./matches.js";
import { clearMemberFilter, renderMemberFilter, selectMembers } from "./member-filter.js";
import { renderHoldings, renderNotSearched, renderPattern, renderStaleSilos } from "./searched.js";

const { a, div, h2, p, section, span } = tags;

const VISIBLE_MATCH_COUNT = 12;
const VISIBLE_POSSIBLE_MATCH_COUNT = 3;

function renderIncompleteNotice(answer) {
  const absentSilos = [...answer.missed_deadline, ...answer.excluded];
  if (!absentSilos.length) return null;
  const remedy = getRequest("lateAnswer").isPending
    ? span({ class: "progress no-print", role: "status" }, "Waiting for late replies…")
    : renderButton("Ask again and wait for all", () => askAgain(answer, { wait_for_all: true }));
  return renderNotice(
    "warning small",
    `${formatCount(absentSilos.length, "member")} not searched.`,
    `${formatList(absentSilos)} may have matching records.`,
    answer.missed_deadline.length && remedy,
  );
}

function renderSource(answer, { subject, citations, reference, label, silo }) {
  if (!citations) return null;
  if (!citations.length && reference) return renderReference(reference, `of ${label} at ${silo}`);
  // An answer of record format 2 has no reference for an uncited subject.
  if (!citations.length) {
    const askAlone = () => askAboutSubject(answer, answer.query.subjects[subject]);
    return renderButton("Ask alone for its reference", askAlone, { class: "link" });
  }
  return citations.map((number) => {
    const showCitation = () => {
      clearMemberFilter();
      expandLists("matches", "possible matches");
      focusElement(`#citation-${answer.id}-${number}`);
    };
    return renderButton(`[${number}]`, showCitation, { class: "link source" });
  });
}

function renderActions(answer) {
  const isOwner = answer.audit.investigator === getPerson().investigator;
  const canWatch = isOwner && answer.query?.subjects.length && answer.page === 1;
  const caseReference = getCaseReference(answer);
  const openCaseDialog = () =>
    setDialog({ type: "case", answer, reference: state.form.case_reference || caseReference });
  return div(
    { class: "row" },
    renderButton("Refine", () => editQuestion(answer)),
    canWatch && renderButton("Watch", () => setDialog({ type: "watch", answer })),
    isOwner && renderButton(caseReference ? "Change case" : "Add to case", openCaseDialog),
    isOwner && renderButton("Share", () => openShareDialog(answer, "answer")),
    renderButton("Print or save as PDF", () => window.print()),
    renderButton("Export with receipt", () => downloadReceipt(answer)),
  );
}

function renderSummary(answer) {
  const { id, audit, query, not_searched = [], previous_answer_id, stale_silos } = answer;
  // One item of `not_searched` lists the stale members, and is no part of the question.
  const unsearchedCount = countOmissions(answer) - Boolean(stale_silos?.length);
  const renderAskButton = ({ subject }) =>
    subject && renderButton("Ask for it alone", () => askAboutSubject(answer, subject));
  const scope = {
    Pattern: query && !query.is_ranking_only && renderPattern(query),
    "Ordered, not filtered, by": query?.is_ranking_only && query.pattern,
    "Typology cues": query?.cues?.join(", "),
    "Dated records only": formatDates(audit),
    "Imported since": query?.imported_since && formatTime(1000 * query.imported_since),
  };
  const caseReference = getCaseReference(answer);
  const askerName = getDisplayName(audit.investigator);
  return section(
    { class: "card stack summary", "aria-label": "Summary" },
    div(
      { class: "row spread" },
      h2({ id: "answer-heading", tabindex: -1 }, summarizeAnswer(answer)),
      renderActions(answer),
    ),
    unsearchedCount &&
      p(
        { class: "caution small" },
        `${formatCount(unsearchedCount, "part")} of the question not searched, as listed below.`,
      ),
    renderIncompleteNotice(answer),
    renderStaleSilos(stale_silos),
    answer.question &&
      p({ class: "question", dir: "auto", tabindex: 0 }, renderText(answer.question)),
    renderDescriptions(scope, "tabular"),
    renderHoldings(listHoldings([answer]), audit.member, (holder) => renderSource(answer, holder)),
    renderNotSearched(not_searched, renderAskButton, "not searched"),
    renderDescriptions(
      {
        Asked: formatTime(audit.asked_at),
        Investigator: `${audit.member}/${audit.investigator}`,
        "Shared by": askerName !== audit.investigator && askerName,
        Purpose: audit.purpose,
        Case: caseReference && a({ href: getFragment("case", id) }, caseReference),
        "Asked in case": caseReference !== audit.case_reference && audit.case_reference,
        "Late replies added to":
          previous_answer_id &&
          a({ href: getFragment("answer", previous_answer_id) }, "the first answer"),
      },
      "footer",
    ),
  );
}

function renderMatches(answer, selectedSilos) {
  const selectedMatches = listMatches(answer).filter(({ silo }) => selectedSilos?.has(silo) ?? true);
  const options = {
    segments: getRequest("details").value?.segments,
    firstCitations: getRequest("firstAnswer").value?.citations,
    canAskAgain: true,
  };
  const renderGroup = (listId, isPartial, visibleCount) => {
    const matches = selectedMatches.filter((match) => match.is_partial === isPartial);
    const cards = matches.map((match) => renderMatch(match, answer, options));
    return renderTruncated(listId, (items) => div({ class: "stack" }, items), cards, visibleCount);
  };
  return div(
    { class: "stack" },
    renderMemberFilter(answer, selectedSilos),
    renderGroup("matches", false, VISIBLE_MATCH_COUNT),
    selectedMatches.some((match) => match.is_partial) &&
      div(
        h2({ class: "minor" }, "Possible matches"),
        p({ class: "muted small" }, "These are leads, and the headline does not count them."),
      ),
    renderGroup("possible matches", true, VISIBLE_POSSIBLE_MATCH_COUNT),
    answer.has_next_page &&
      renderNotice(
        "information small",
        "There may be more records.",
        [
          "The next page is a new question, and counts toward your daily limits.",
          answer.missed_deadline.length && " It leaves out the members that missed this one.",
        ],
        renderButton(`Ask for page ${answer.page + 1}`, () => askNextPage(answer)),
      ),
    div(
      { class: "card" },
      renderDisclosure("Saved answer text", p({ class: "saved-text" }, renderText(answer.text))),
    ),
  );
}

export function renderAnswer(answer) {
  const selectedSilos = selectMembers(answer);
  return div(
    { id: "answer", class: "stack", key: answer.previous_answer_id ?? answer.id },
    renderSummary(answer),
    div(
      { class: "columns" },
      renderMatches(answer, selectedSilos),
      div({ class: "stack" }, renderCoverage(answer, selectedSilos), renderAttestation(answer)),
    ),
  );
}
