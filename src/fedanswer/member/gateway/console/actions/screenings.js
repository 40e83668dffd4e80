// Uploads lists, and follows their screenings.

import { ApiError, downloadFile, getPath, sendRequest } from "../api.js";
import { focusElement } from "../dom.js";
import {
  clearRequests,
  getRequest,
  isSuccess,
  runRead,
  runRequest,
  state,
  updateState,
} from "../state.js";
import { runCommand } from "./commands.js";

const POLL_INTERVAL_MS = 500;
const UPLOAD_TIMEOUT_MS = 120_000;

export async function loadScreenings() {
  const outcome = await runRead("screenings", () => sendRequest("GET", getPath("screenings")));
  if (isSuccess(outcome) && outcome.value.some((screening) => screening.state === "running")) {
    const isCurrent = () =>
      getRequest("screenings") === outcome && state.route.view === "screenings";
    setTimeout(() => isCurrent() && loadScreenings(), POLL_INTERVAL_MS);
  }
}

export function updateScreeningForm(changes) {
  if (getRequest("upload").error) clearRequests("upload");
  updateState({ screeningForm: { ...state.screeningForm, ...changes } });
}

function readBase64(file) {
  const failure = { code: "invalid_request", field: "content", message: "Choose the file again." };
  return new Promise((resolve, reject) => {
    const reader = new FileReader();
    reader.onload = () => resolve(reader.result.split(",")[1] ?? "");
    reader.onerror = () => reject(new ApiError(failure));
    reader.readAsDataURL(file);
  });
}

export async function uploadList(fileInput) {
  if (getRequest("upload").isPending) return;
  const [file] = fileInput.files;
  const { date_order, ...fields } = state.screeningForm;
  const outcome = await runRequest("upload", async () => {
    const content = await readBase64(file);
    const body = { ...fields, date_order: date_order || null, file_name: file.name, content };
    return sendRequest("POST", getPath("screenings"), body, { timeoutMs: UPLOAD_TIMEOUT_MS });
  });
  if (!outcome) return;
  loadScreenings();
  if (outcome.error) return focusElement("[aria-invalid], #upload-error");
  fileInput.value = "";
  updateScreeningForm({ screening_id: null });
}

async function changeScreening(method, ...segments) {
  const path = getPath("screenings", ...segments);
  if (await runCommand(() => sendRequest(method, path))) loadScreenings();
}

export function resumeScreening(screening) {
  if (screening.state === "stopped") return changeScreening("POST", screening.id, "resume");
  updateScreeningForm({ screening_id: screening.id });
  focusElement("#content");
}

export const deleteScreening = ({ id }) => changeScreening("DELETE", id);

export function downloadResult({ id, file_name }) {
  const fileName = `${file_name.replace(/\.\w+$/, "")}-hits.csv`;
  runCommand(() => downloadFile(getPath("screenings", id, "result"), fileName));
}
