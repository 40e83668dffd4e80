// Calls to the gateway. Answers stay in memory; sessionStorage holds only the local sign-in.

import { getPerson } from "./state.js";

const REQUEST_TIMEOUT_MS = 15_000;
const TRANSIENT_CODES = [
  "unreachable",
  "timeout",
  "unavailable",
  "overloaded",
  "too_many_requests",
];

/** Dispatches "change" when the gateway reports that the cookie belongs to another person. */
export const sessionChanges = new EventTarget();

/** Has the fields of the REST API's error. The codes "unreachable" and "timeout" are local. */
export class ApiError extends Error {
  constructor({ message, ...fields }) {
    super(message);
    Object.assign(this, { silos: [], isTransient: TRANSIENT_CODES.includes(fields.code) }, fields);
  }
}

function getHeaders() {
  const { token, investigator = "" } = sessionStorage;
  return {
    "Content-Type": "application/json",
    Prefer: "coverage",
    "X-Expected-Investigator": encodeURIComponent(getPerson()?.investigator ?? ""),
    ...(token && { Authorization: `Bearer ${token}` }),
    ...(token && { "X-Investigator": encodeURIComponent(investigator) }),
  };
}

/** Returns the response's body. Throws ApiError unless its status is 2xx and it arrives in time. */
export async function sendRequest(method, path, body, options = {}) {
  const { bodyType = "json", timeoutMs = REQUEST_TIMEOUT_MS } = options;
  const controller = new AbortController();
  const { signal } = controller;
  const timer = setTimeout(() => controller.abort(), timeoutMs);
  let error;
  try {
    const headers = getHeaders();
    const response = await fetch(path, { method, headers, signal, body: JSON.stringify(body) });
    if (response.ok) return await response[bodyType]();
    error = (await response.json()).error;
  } catch {
    // A network failure and a proxy's HTML error page both leave `error` undefined.
  } finally {
    clearTimeout(timer);
  }
  if (error?.code === "session_changed") sessionChanges.dispatchEvent(new Event("change"));
  throw new ApiError(error ?? { code: signal.aborted ? "timeout" : "unreachable" });
}

export const getPath = (...segments) => `/api/v1/${segments.map(encodeURIComponent).join("/")}`;

export async function downloadFile(path, fileName, timeoutMs) {
  const options = { bodyType: "blob", timeoutMs };
  const href = URL.createObjectURL(await sendRequest("GET", path, undefined, options));
  Object.assign(document.createElement("a"), { href, download: fileName }).click();
  URL.revokeObjectURL(href);
}
