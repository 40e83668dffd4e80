// Dialogs, and single commands whose outcome is a toast or an error.

import { ApiError } from "../api.js";
import { focusElement } from "../dom.js";
import { clearRequests, isSuccess, runRequest, state, updateState } from "../state.js";

const TYPING_DELAY_MS = 250;
const TOAST_DURATION_MS = 4000;

/** Returns a function that calls `action` once it has not itself been called for `delayMs`. */
export function debounce(action, delayMs = TYPING_DELAY_MS) {
  let timer;
  const cancel = () => clearTimeout(timer);
  const schedule = () => {
    cancel();
    timer = setTimeout(action, delayMs);
  };
  return Object.assign(schedule, { cancel });
}

const scheduleToastRemoval = debounce(() => updateState({ toast: "" }), TOAST_DURATION_MS);

/** Returns whether `command` succeeded. */
export async function runCommand(command, toast = "") {
  const outcome = await runRequest("command", command);
  if (isSuccess(outcome)) {
    updateState({ toast });
    scheduleToastRemoval();
  } else {
    focusElement("#command-error");
  }
  return isSuccess(outcome);
}

export function copyText(text) {
  const writeClipboard = async () => {
    try {
      await navigator.clipboard.writeText(text);
    } catch {
      throw new ApiError({ code: "clipboard_failed" });
    }
  };
  runCommand(writeClipboard, "Copied");
}

export function setDialog(dialog) {
  // Closing the element, unlike removing it, returns the focus to the control that opened it.
  document.querySelector("dialog")?.close();
  updateState({ dialog });
  clearRequests("command", "shares");
}

export const updateDialog = (changes) => updateState({ dialog: { ...state.dialog, ...changes } });

export const expandLists = (...listIds) =>
  updateState({ expandedLists: [...state.expandedLists, ...listIds] });
