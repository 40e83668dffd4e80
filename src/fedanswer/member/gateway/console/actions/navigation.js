// The route in the URL's fragment, and the data that each route shows.

import { getPath, sendRequest } from "../api.js";
import { focusElement } from "../dom.js";
import { clearRequests, isSuccess, runRead, setRequest, state, updateState } from "../state.js";
import { loadShares, loadWatches } from "./casework.js";
import { expandLists, updateDialog } from "./commands.js";
import { clearAnsweredForm } from "./form.js";
import { loadScreenings } from "./screenings.js";

const LOADERS = {
  ask: () => focusElement("#question"),
  answer: loadAnswer,
  case: (id) =>
    runRead("case", () => sendRequest("GET", getPath("answers", id, "case", "overview"))),
  watches: loadWatches,
  screenings: loadScreenings,
};

export const getFragment = (view, id) => `#${view}${id ? `=${encodeURIComponent(id)}` : ""}`;

export const fetchDetails = (id) => sendRequest("GET", getPath("answers", id, "details"));

const loadDetails = (id) => runRead("details", () => fetchDetails(id));

async function loadAnswer(id) {
  if (isSuccess(await runRead("answer", () => sendRequest("GET", getPath("answers", id))))) {
    clearAnsweredForm();
    loadDetails(id);
    focusElement("#answer-heading");
  }
}

function setRoute(view, id) {
  clearRequests("answer", "details", "lateAnswer", "firstAnswer", "case", "listPreview", "command");
  updateState({ route: { view, id }, dialog: null, expandedLists: [] });
}

export function openRoute() {
  const [[name, id] = []] = new URLSearchParams(location.hash.slice(1));
  const view = Object.hasOwn(LOADERS, name) ? name : "ask";
  clearRequests("ask");
  setRoute(view, id);
  window.scrollTo(0, 0);
  LOADERS[view](id);
}

/** Shows the form with no answer below it. */
export function showForm() {
  if (location.hash) history.pushState(null, "", "/");
  setRoute("ask");
}

/** Shows `answer` as the current entry of the browser's history. */
export function showAnswer(answer) {
  history.replaceState(null, "", getFragment("answer", answer.id));
  setRoute("answer", answer.id);
  setRequest("answer", { value: answer });
  loadDetails(answer.id);
}

/** Adds late replies to the displayed answer. Dialogs, lists and the focus stay as they are. */
export function showCompletedAnswer(answer, details) {
  const visibleCards = [...document.querySelectorAll("#answer article:not([data-truncated])")];
  history.replaceState(null, "", getFragment("answer", answer.id));
  updateState({
    route: { view: "answer", id: answer.id },
    requests: {
      ...state.requests,
      firstAnswer: state.requests.answer,
      answer: { value: answer },
      details: { value: details },
    },
  });
  if (visibleCards.some((card) => card.dataset.truncated)) {
    expandLists("matches", "possible matches");
  }
  if (state.dialog?.answer) updateDialog({ answer });
  loadShares();
  if (!details) loadDetails(answer.id);
}
