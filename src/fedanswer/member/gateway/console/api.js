// Calls to the gateway. Answers stay in memory; sessionStorage holds only the local sign-in.

export class ApiError extends Error {
  constructor({ code, message, silos = [] }) {
    super(message);
    Object.assign(this, { code, silos });
  }
}

function getCredentialHeaders() {
  const { token, investigator = "" } = sessionStorage;
  if (!token) return {};
  return { Authorization: `Bearer ${token}`, "X-Investigator": encodeURIComponent(investigator) };
}

/** Sends a GET, or a POST if there is a `body`. Throws ApiError unless the status is 2xx. */
export async function sendRequest(path, body) {
  let error = { code: "unavailable", message: "The gateway is unreachable." };
  try {
    const response = await fetch(path, {
      method: body ? "POST" : "GET",
      headers: { "Content-Type": "application/json", ...getCredentialHeaders() },
      body: body && JSON.stringify(body),
    });
    if (response.ok) return response;
    error = (await response.json()).error ?? error;
  } catch {
    // A network failure and a proxy's HTML error page both keep the default `error`.
  }
  throw new ApiError(error);
}

export const requestJson = async (path, body) => (await sendRequest(path, body)).json();

export const getAnswerPath = (id) => `/api/v1/answers/${encodeURIComponent(id)}`;
