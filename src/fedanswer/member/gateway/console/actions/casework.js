// History, receipts, shares and watches.

import { downloadFile, getPath, sendRequest } from "../api.js";
import { getPerson, getRequest, runRead, state, updateState } from "../state.js";
import { debounce, runCommand, setDialog } from "./commands.js";

/** Loads the newest answers that match the search text, or those after `previousPage`. */
export function loadHistory(previousPage) {
  if (!getPerson()) return;
  const text = previousPage?.text ?? state.historyText;
  runRead("history", async () => {
    const search = { text, before: previousPage?.next_before };
    const page = await sendRequest("POST", getPath("history", "search"), search);
    return { ...page, text, answers: [...(previousPage?.answers ?? []), ...page.answers] };
  });
}

export const loadOlderHistory = () => loadHistory(getRequest("history").value);

const scheduleHistorySearch = debounce(() => loadHistory());

export function setHistoryText(historyText) {
  updateState({ historyText });
  scheduleHistorySearch();
}

export function downloadReceipt({ id, audit }) {
  const label = ["receipt", audit.case_reference.slice(0, 64), audit.asked_at.slice(0, 19)];
  const fileName = `${label.join("-").replace(/\W+/g, "-")}.json`;
  runCommand(() => downloadFile(getPath("answers", id, "receipt"), fileName));
}

export const loadColleagues = () =>
  runRead("colleagues", () => sendRequest("GET", getPath("colleagues")));

const loadShares = ({ id }) =>
  runRead("shares", () => sendRequest("GET", getPath("answers", id, "shares")));

export function openShareDialog(answer, scope) {
  setDialog({ type: "share", answer, scope });
  loadColleagues();
  loadShares(answer);
}

export async function addShare(answer, share) {
  const path = getPath("answers", answer.id, "shares");
  if (await runCommand(() => sendRequest("POST", path, share))) loadShares(answer);
}

export async function deleteShare(answer, { id }) {
  const path = getPath("answers", answer.id, "shares", id);
  if (await runCommand(() => sendRequest("DELETE", path))) loadShares(answer);
}

export const loadWatches = () => runRead("watches", () => sendRequest("GET", getPath("watches")));

async function changeWatch(method, segments, body, toast) {
  const path = getPath("watches", ...segments);
  const isChanged = await runCommand(() => sendRequest(method, path, body), toast);
  loadWatches();
  loadHistory();
  return isChanged;
}

export async function setWatch({ id }, until) {
  if (await changeWatch("POST", [], { answer_id: id, until }, "Watch saved")) setDialog(null);
}

export const checkWatch = ({ answer }) => changeWatch("POST", [answer.id, "check"], {}, "Checked");

export const markWatchRead = ({ answer, updates }) =>
  changeWatch("POST", [answer.id, "read"], { sequence: updates.at(-1).sequence });

export const deleteWatch = ({ answer }) => changeWatch("DELETE", [answer.id]);
