// The sign-in page, for OpenID Connect and for the local token.

import { requestJson } from "./api.js";
import { getElement } from "./dom.js";

const MESSAGE_BY_CODE = new Map([
  ["forbidden", "Your account is not authorized as an investigator. Ask your administrator."],
  ["unavailable", "The identity provider is unavailable. Try again shortly."],
  ["access_denied", "The identity provider declined the sign-in."],
  ["invalid_state", "The sign-in expired or was started at another address. Try again."],
  ["unauthenticated", "The identity provider's response was invalid. Ask your administrator."],
]);

function showSignInPage(message = "") {
  getElement("sign-in").hidden = false;
  getElement("sign-in-error").textContent = message;
}

function waitForLocalSignIn() {
  const form = getElement("local-sign-in");
  form.hidden = false;
  form.elements.token.value = sessionStorage.token ?? "";
  getElement("token-field").hidden = form.elements.token.validity.valid;
  form.elements.investigator.focus();
  return new Promise((resolve) => {
    form.onsubmit = (event) => {
      event.preventDefault();
      Object.assign(sessionStorage, Object.fromEntries(new FormData(form)));
      requestJson("/api/v1/person").then(resolve, (error) => {
        getElement("token-field").hidden = false;
        showSignInPage(error.message);
      });
    };
  });
}

/** Resolves to the person and the sign-in method, or to null if the sign-in page stays open. */
export async function signIn() {
  const fragment = new URLSearchParams(location.hash.slice(1));
  if (!fragment.has("answer")) history.replaceState(null, "", "/");
  try {
    const { method, member } = await requestJson("/auth/method");
    getElement("member").textContent = member;
    if (method === "local" && fragment.has("token")) sessionStorage.token = fragment.get("token");
    let person = await requestJson("/api/v1/person").catch(() => null);
    if (!person) {
      showSignInPage(MESSAGE_BY_CODE.get(fragment.get("error")));
      getElement("oidc-sign-in").hidden = method !== "oidc";
      if (method === "oidc") return null;
      person = await waitForLocalSignIn();
    }
    getElement("sign-in").hidden = true;
    return { person, method };
  } catch (error) {
    showSignInPage(error.message);
    return null;
  }
}

export async function signOut(method) {
  if (method === "oidc") await requestJson("/auth/sign-out", {});
  sessionStorage.clear();
  location.replace("/");
}
