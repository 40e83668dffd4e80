// Signing in and out. All tabs of a browser follow the same person.

import { ApiError, getPath, sendRequest, sessionChanges } from "../api.js";
import { focusElement } from "../dom.js";
import {
  getPerson,
  getRequest,
  isSuccess,
  resetState,
  runRead,
  runRequest,
  state,
} from "../state.js";
import { loadColleagues, loadHistory, loadWatches } from "./casework.js";
import { openRoute } from "./navigation.js";
import { loadDesk } from "./requests.js";

const otherTabs = new BroadcastChannel("session");

async function fetchPerson() {
  try {
    return await sendRequest("GET", getPath("person"));
  } catch (error) {
    if (error.code === "unauthenticated") return null;
    throw error;
  }
}

function loadWorkspace() {
  openRoute();
  loadHistory();
  loadWatches();
  loadColleagues();
  loadDesk();
}

/** Shows the workspace, or else the sign-in page with the message of `failureCode`. */
async function loadSession(failureCode) {
  const outcome = await runRead("session", async () => ({
    ...(await sendRequest("GET", "/auth/method")),
    person: await fetchPerson(),
    failure: failureCode && new ApiError({ code: `sign_in_${failureCode}` }),
  }));
  if (!isSuccess(outcome)) return;
  if (!getPerson()) return focusElement("#investigator");
  otherTabs.postMessage("signed-in");
  if (sessionStorage.returnFragment) history.replaceState(null, "", sessionStorage.returnFragment);
  sessionStorage.removeItem("returnFragment");
  loadWorkspace();
}

function restartSession() {
  history.replaceState(null, "", "/");
  resetState();
  loadSession();
}

function endSession() {
  sessionStorage.clear();
  restartSession();
}

/** If another person has signed in, the gateway's response dispatches a session change. */
async function checkSession() {
  const person = await fetchPerson().catch(() => null);
  const hasExpired = Object.values(state.requests).some(
    ({ error }) => error?.code === "unauthenticated",
  );
  if (person && !getPerson()) loadSession();
  else if (person && hasExpired) loadWorkspace();
}

export function startSession() {
  const fragment = new URLSearchParams(location.hash.slice(1));
  if (fragment.has("token")) sessionStorage.token = fragment.get("token");
  if (fragment.has("token") || fragment.has("error")) history.replaceState(null, "", "/");
  otherTabs.onmessage = ({ data }) => (data === "signed-out" ? endSession() : checkSession());
  sessionChanges.addEventListener("change", restartSession);
  // A page that the back button restores has missed the other tabs' messages.
  window.addEventListener("pageshow", (event) => event.persisted && restartSession());
  loadSession(fragment.get("error"));
}

/** Keeps a link's target across the identity provider's redirects. */
export function saveReturnFragment() {
  if (location.hash) sessionStorage.returnFragment = location.hash;
}

export function signInLocally(credentials) {
  Object.assign(sessionStorage, credentials);
  loadSession("invalid_token");
}

export async function signOut() {
  if (getRequest("session").value.method === "oidc") {
    const outcome = await runRequest("signOut", () => sendRequest("POST", "/auth/sign-out"));
    if (!isSuccess(outcome)) return focusElement("#sign-out-error");
  }
  otherTabs.postMessage("signed-out");
  endSession();
}
