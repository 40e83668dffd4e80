// Entry point: the question form, refusals, and navigation between saved answers.

import { renderAnswer } from "./answer.js";
import { getAnswerPath, requestJson } from "./api.js";
import { createButton, createNotice, formatCount, getElement } from "./dom.js";
import { addHistoryEntry, getAnswerFragment, loadHistory, markCurrentEntry } from "./history.js";
import { signIn, signOut } from "./sign-in.js";

const TITLE_BY_CODE = {
  release_limit_exceeded: "Daily limit reached.",
  quorum_not_met: "Too few members could answer.",
  overloaded: "The service is busy.",
  unavailable: "The service is unavailable.",
  not_found: "Answer not found.",
  unauthenticated: "Your session has ended.",
};
const form = getElement("ask");
// A response is displayed only if no later question or navigation has incremented this number.
let currentViewNumber = 0;
let isAsking = false;

/** Returns the button that resolves `error`, if there is one. */
function renderRemedy({ code, silos }, request) {
  // A new tab renews the session cookie and keeps the question that was typed in this one.
  if (code === "unauthenticated") return createButton("Sign in again", () => window.open("/"));
  if (!request) return null;
  const createRetryButton = (label, changes) =>
    createButton(label, () => askQuestion({ ...request, ...changes }));
  if (code === "release_limit_exceeded" && silos.length) {
    const names = silos.length > 2 ? formatCount(silos.length, "member") : silos.join(" and ");
    const exclude_silos = [...(request.exclude_silos ?? []), ...silos];
    return createRetryButton(`Ask again without ${names}`, { exclude_silos });
  }
  if (code === "quorum_not_met") {
    return createRetryButton("Ask again and wait for all", { wait_for_all: true });
  }
  return ["overloaded", "unavailable"].includes(code) && createRetryButton("Ask again");
}

function showError(error, request) {
  const title = TITLE_BY_CODE[error.code] ?? "The request failed.";
  const notice = createNotice("error", title, error.message, renderRemedy(error, request));
  getElement("error").replaceChildren(notice);
  notice.querySelector("button")?.focus();
}

/** Displays the answer that `loadAnswer` resolves to. `request` is set if it asks a question. */
async function showAnswer(statusText, loadAnswer, request) {
  const viewNumber = ++currentViewNumber;
  const isCurrent = () => viewNumber === currentViewNumber;
  getElement("error").replaceChildren();
  getElement("answer").replaceChildren();
  getElement("status").textContent = statusText;
  try {
    const answer = await loadAnswer();
    if (!answer) return;
    const details = await requestJson(`${getAnswerPath(answer.id)}/details`).catch(() => ({}));
    if (!isCurrent()) return;
    history.replaceState(null, "", getAnswerFragment(answer.id));
    getElement("answer").append(...renderAnswer(answer, details, { askQuestion, showError }));
    getElement("answer-heading").focus();
  } catch (error) {
    if (isCurrent()) showError(error, request);
  } finally {
    if (isCurrent()) getElement("status").textContent = "";
    markCurrentEntry();
  }
}

async function askQuestion(request) {
  // Every question is charged to the daily limit, so a double click must not send two.
  if (isAsking) return;
  isAsking = true;
  if (location.hash) history.pushState(null, "", "/");
  const postQuestion = async () => {
    const answer = await requestJson("/api/v1/answers", request);
    addHistoryEntry(answer);
    return answer;
  };
  await showAnswer("Asking all members…", postQuestion, request);
  isAsking = false;
}

function showLinkedAnswer() {
  const id = new URLSearchParams(location.hash.slice(1)).get("answer");
  return showAnswer("Fetching the saved answer…", () => id && requestJson(getAnswerPath(id)));
}

function showWorkspace({ person, method }) {
  getElement("display-name").textContent = person.display_name;
  getElement("account").hidden = getElement("workspace").hidden = false;
  getElement("sign-out").onclick = () => signOut(method).catch(showError);
  form.onsubmit = (event) => {
    event.preventDefault();
    askQuestion(Object.fromEntries([...new FormData(form)].filter(([, value]) => value)));
  };
  // An answer can arrive between the two clicks of a double click.
  form.querySelector("button").onclick = (event) => event.detail < 2;
  form.elements.question.onkeydown = (event) => {
    const isShortcut = event.key === "Enter" && (event.ctrlKey || event.metaKey);
    if (isShortcut && !event.repeat) form.requestSubmit();
  };
  form.elements.question.focus();
  window.onhashchange = showLinkedAnswer;
  window.onbeforeprint = () => {
    for (const details of document.querySelectorAll("details")) details.open = true;
  };
  loadHistory();
  showLinkedAnswer();
}

// Pasting the sign-in address into an open tab changes only the fragment and loads no page.
window.addEventListener("hashchange", () => {
  if (location.hash.startsWith("#token=")) location.reload();
});
const session = await signIn();
if (session) showWorkspace(session);
