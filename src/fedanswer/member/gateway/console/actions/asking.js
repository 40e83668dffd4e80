// The question form. Every way to ask fills the form first, so what it shows is what is asked.

import { getPath, sendRequest } from "../api.js";
import { focusElement } from "../dom.js";
import {
  createDraft,
  createDraftSubject,
  createQuery,
  createSubject,
  describeParts,
  validateDraft,
} from "../query.js";
import {
  clearRequests,
  EMPTY_FORM,
  getRequest,
  isSuccess,
  runRequest,
  setRequest,
  state,
  updateState,
} from "../state.js";
import { loadHistory } from "./casework.js";
import { debounce } from "./commands.js";
import { showAnswer, showForm } from "./navigation.js";

function createBody({ question, purpose, case_reference, since, until, draft }) {
  if (draft) return { question: createQuery(draft, question), purpose, case_reference };
  return { question, purpose, case_reference, since: since || null, until: until || null };
}

async function fetchPreview(form) {
  if (form.draft) validateDraft(form.draft);
  return sendRequest("POST", getPath("preview"), createBody(form));
}

const schedulePreview = debounce(() => {
  const { form } = state;
  if (form.question.trim() || form.draft) runRequest("preview", () => fetchPreview(form));
  else clearRequests("preview");
});

function updateForm(changes) {
  if (getRequest("ask").error?.field) clearRequests("ask");
  updateState({ form: { ...state.form, ...changes } });
  schedulePreview();
}

/** A new question discards the corrections of the previous one. A draft has its own dates. */
export function setField(name, value) {
  let { draft } = state.form;
  if (name === "question") {
    draft = null;
    updateState({ isReviewing: false });
  } else if (draft && ["since", "until"].includes(name)) {
    draft = { ...draft, [name]: value };
  }
  updateForm({ [name]: value, draft });
}

export const updateDraft = (changes) => updateForm({ draft: { ...state.form.draft, ...changes } });

function startReview(preview) {
  setRequest("preview", { value: preview });
  updateState({ form: { ...state.form, draft: createDraft(preview.query) }, isReviewing: true });
  focusElement("#review-heading");
}

/** Opens the editor on the current text, which may be newer than the displayed preview. */
export async function openEditor() {
  schedulePreview.cancel();
  const { form } = state;
  const outcome = await runRequest("preview", () => fetchPreview(form));
  if (!outcome || state.form !== form) return;
  if (isSuccess(outcome)) return startReview(outcome.value);
  const draft = form.draft ?? createDraft({ since: form.since, until: form.until });
  updateState({ form: { ...form, draft }, isReviewing: true });
}

/** Adds the withheld party that the question wrote as `text` to the subjects. */
export async function selectParty(text) {
  if (!state.isReviewing) await openEditor();
  const { subjects, not_searched = [] } = state.form.draft ?? {};
  const notice = not_searched.find((item) => item.text === text && item.subject);
  if (!notice) return;
  updateDraft({
    subjects: [...subjects, createDraftSubject(notice.subject)],
    not_searched: not_searched.filter((item) => item !== notice),
  });
}

/** A removed subject is listed as not searched, so the answer is no all-clear for it. */
export function removeSubject(index) {
  const { subjects, not_searched } = state.form.draft;
  const subject = createSubject(subjects[index]);
  const notice = {
    text: describeParts(subjects[index].parts),
    reason: "The asker removed it.",
    subject,
  };
  updateDraft({
    subjects: subjects.toSpliced(index, 1),
    not_searched: subject ? [...not_searched, notice] : not_searched,
  });
}

/** Replaces an incomplete answer, if it is still displayed, with the one that has late replies. */
async function waitForMissed(answer) {
  const path = getPath("answers", answer.id, "wait-for-missed");
  const response = sendRequest("POST", path);
  response.then(
    () => loadHistory(),
    () => {},
  );
  if (state.route.id !== answer.id) return;
  const outcome = await runRequest("lateAnswer", () => response);
  if (!isSuccess(outcome) || outcome.value.id === answer.id) return;
  const hadFocus = document.activeElement.id === "answer-heading";
  showAnswer(outcome.value);
  if (hadFocus) document.getElementById("answer-heading").focus({ preventScroll: true });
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
    const request = { ...body, question: preview.query, request_id: submission.requestId };
    const answer = await sendRequest("POST", getPath("answers"), request);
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
  updateState({ isReviewing: false });
  setRequest("preview", { value: form.draft && preview });
  focusElement("#answer-heading");
}

/** Submits the form with the page and exclusions of the failed question, if that is unchanged. */
export function retryForm({ exclude_silos = [], ...changes } = {}) {
  const { body, options } = state.submission ?? {};
  const isUnchanged =
    JSON.stringify({ ...createBody(state.form), ...options }) === JSON.stringify(body);
  const next = { ...(isUnchanged && options), ...changes };
  if (exclude_silos.length) next.exclude_silos = [...(next.exclude_silos ?? []), ...exclude_silos];
  submitForm(next);
}

function fillForm({ purpose, case_reference }, fields) {
  clearRequests("preview");
  updateState({ form: { ...EMPTY_FORM, purpose, case_reference, ...fields }, isReviewing: false });
}

function copyQuestion({ question, query, audit }) {
  const dates = { since: audit.since ?? "", until: audit.until ?? "" };
  fillForm(audit, { question, ...(query ? { draft: createDraft(query) } : dates) });
}

export function askAgain(answer, options) {
  copyQuestion(answer);
  submitForm({ exclude_silos: answer.excluded, page: answer.page, ...options });
}

export function editQuestion(answer) {
  copyQuestion(answer);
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
