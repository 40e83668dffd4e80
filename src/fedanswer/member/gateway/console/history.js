// The history list. The gateway has only IDs, so each question is fetched from the store.

import { summarizeAnswer } from "./answer.js";
import { getAnswerPath, requestJson } from "./api.js";
import { createElement, formatTime, getElement } from "./dom.js";

const PAGE_SIZE = 10;
const list = getElement("history");
const status = getElement("history-status");
const olderButton = getElement("older-history");

export const getAnswerFragment = (id) => `#${new URLSearchParams({ answer: id })}`;

function renderEntry({ id, asked_at }, answer) {
  const labels = [formatTime(asked_at), answer?.audit.case_reference].filter(Boolean);
  const link = createElement(
    "a",
    { href: getAnswerFragment(id) },
    createElement("bdi", { className: "history-question" }, answer?.question ?? "Not loaded"),
    answer && createElement("span", {}, summarizeAnswer(answer)),
    createElement("span", { className: "muted" }, labels.join(" · ")),
  );
  return createElement("li", {}, link);
}

export function markCurrentEntry() {
  for (const link of list.querySelectorAll("a")) {
    link.ariaCurrent = link.hash === location.hash ? "page" : null;
  }
}

export function addHistoryEntry(answer) {
  list.prepend(renderEntry({ id: answer.id, asked_at: answer.audit.asked_at }, answer));
  status.textContent = "";
}

export async function loadHistory(before = Number.MAX_SAFE_INTEGER) {
  olderButton.onclick = null;
  try {
    const entries = await requestJson(`/api/v1/answers?limit=${PAGE_SIZE + 1}&before=${before}`);
    const page = entries.slice(0, PAGE_SIZE);
    const loadEntry = async (entry) =>
      renderEntry(entry, await requestJson(getAnswerPath(entry.id)).catch(() => null));
    list.append(...(await Promise.all(page.map(loadEntry))));
    before = page.at(-1)?.sequence;
    olderButton.hidden = entries.length <= PAGE_SIZE;
    status.textContent = list.children.length ? "" : "Your questions will appear here.";
    markCurrentEntry();
  } catch (error) {
    status.textContent = `History is unavailable. ${error.message}`;
  }
  olderButton.onclick = () => loadHistory(before);
}
