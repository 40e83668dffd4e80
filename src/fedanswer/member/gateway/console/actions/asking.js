// Sends questions. Every way to ask fills the form first, so what it shows is what is asked.

import { getPath, sendRequest } from "../api.js";
import { focusElement, preserveScrollPosition } from "../dom.js";
import { createDraft, describeParts } from "../query.js";
import { clearRequests, getRequest, runRequest, setRequest, state, updateState } from "../state.js";
import { loadHistory } from "./casework.js";
import {
  createBody,
  fetchPreview,
  openEditor,
  replaceForm,
  restoreUnsentForm,
  schedulePreview,
  startReview,
} from "./form.js";
import { listLimitedSilos } from "./limits.js";
import { fetchDetails, showAnswer, showCompletedAnswer, showForm } from "./navigation.js";

/** Replaces an incomplete answer, if it is still displayed, with the one that has late replies. */
async function waitForMissed({ id }) {
  const response = sendRequest("POST", getPath("answers", id, "wait-for-missed"));
  response.then(
    () => loadHistory(),
    () => {},
  );
  if (state.route.id !== id) return;
  const pending = setRequest("lateAnswer", { isPending: true });
  const answer = await response.catch(() => ({ id }));
  // Citations are renumbered, so the answer and its details must change together.
  const details = answer.id !== id && (await fetchDetails(answer.id).catch(() => null));
  if (getRequest("lateAnswer") !== pending) return;
  preserveScrollPosition("#answer :is(h2, tbody tr, article, .citation, details)", () => {
    clearRequests("lateAnswer");
    if (answer.id !== id) showCompletedAnswer(answer, details);
  });
}

async function sendQuestion({ body, requestId }, { query, lookups }) {
  const exclude_silos = [...(body.exclude_silos ?? []), ...listLimitedSilos(lookups.length)];
  const request = { ...body, question: query, exclude_silos, request_id: requestId };
  updateState({ hasUnansweredRequest: true });
  const answer = await sendRequest("POST", getPath("answers"), request).catch((error) => {
    throw Object.assign(error, { lookups });
  });
  updateState({ hasUnansweredRequest: false });
  return answer;
}

/** Asks what the form shows, or opens the review if its parties need confirmation. */
export async function submitForm(options = {}) {
  const { form } = state;
  const body = { ...createBody(form), ...options };
  const isRepeated = JSON.stringify(body) === JSON.stringify(state.submission?.body);
  if (isRepeated && getRequest("ask").isPending) return;
  // The same ID after a lost response returns the saved answer instead of a second one.
  const submission = isRepeated
    ? state.submission
    : { body, options, requestId: crypto.randomUUID() };
  schedulePreview.cancel();
  updateState({ submission });
  showForm();
  const outcome = await runRequest("ask", async () => {
    const preview = await fetchPreview(form);
    if (preview.needs_confirmation || state.submission !== submission) return { preview };
    const answer = await sendQuestion(submission, preview);
    if (state.submission === submission) updateState({ submission: null });
    loadHistory();
    // The timer fires after the answer is displayed, and also if a navigation has discarded it.
    if (answer.missed_deadline.length) setTimeout(() => waitForMissed(answer));
    return { preview, answer };
  });
  if (!outcome) return;
  if (outcome.error) return focusElement("#ask [aria-invalid], #ask-error");
  const { preview, answer } = outcome.value;
  const isFormUnchanged = state.form === form;
  if (answer) showAnswer(answer);
  if (!isFormUnchanged) return;
  if (!answer) return startReview(preview);
  updateState({ isReviewing: false, isFormEdited: false });
  if (state.unsentForms.length) restoreUnsentForm();
  else setRequest("preview", { value: form.draft && preview });
  focusElement("#answer-heading");
}

/** Submits the form with the page and exclusions of the failed question, if that is unchanged. */
export function retryForm(changes) {
  const { body, options } = state.submission ?? {};
  const isUnchanged =
    JSON.stringify({ ...createBody(state.form), ...options }) === JSON.stringify(body);
  submitForm({ ...(isUnchanged && options), ...changes });
}

const fillForm = ({ purpose, case_reference }, fields) =>
  replaceForm({ purpose, case_reference, ...fields });

function copyQuestion({ question, query, audit }) {
  const dates = { since: audit.since ?? "", until: audit.until ?? "" };
  fillForm(audit, { question, ...(query ? { draft: createDraft(query) } : dates) });
}

export function askAgain(answer, options) {
  copyQuestion(answer);
  submitForm({ exclude_silos: answer.excluded, page: answer.page, ...options });
}

/** The editor has no control for a watch's `imported_since`, so that filter is dropped. */
export function editQuestion({ query, ...answer }) {
  copyQuestion({ ...answer, query: query && { ...query, imported_since: undefined } });
  showForm();
  openEditor();
}

export function askAboutSubject({ audit }, subject) {
  const draft = createDraft({ subjects: [{ ...subject, is_partial: false }] });
  fillForm(audit, { question: describeParts(draft.subjects[0].parts), draft });
  submitForm();
}

export function startCaseQuestion({ audit }) {
  fillForm(audit, {});
  showForm();
  focusElement("#question");
}
