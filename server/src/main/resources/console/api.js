// Calls the HTTP API. The login's token is kept per tab, and no cookie is used.

const TOKEN_KEY = "onelog-token";
const REQUEST_TIMEOUT_MS = 15_000;

/** Longer than a node waits for the reports of the others. */
export const STALE_AFTER_MS = 4000;

/** Cancels the requests of a login when it ends. */
let loginRequests = new AbortController();

export class ApiError extends Error {
  /**
   * @param {number} status the HTTP status
   * @param {string} message
   */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** @param {unknown} error */
export function getErrorMessage(error) {
  return error instanceof ApiError ? error.message : "the node does not answer";
}

/**
 * @param {string} method
 * @param {string} path relative, so that the console also works under a proxy's path prefix
 * @param {string | null} authorization
 * @param {object} [requestBody]
 */
async function sendRequest(method, path, authorization, requestBody) {
  const response = await fetch(path, {
    method,
    headers: {
      ...(authorization && { Authorization: authorization }),
      ...(requestBody && { "Content-Type": "application/json" }),
    },
    body: requestBody && JSON.stringify(requestBody),
    // Keeps the browser from showing its own password dialog after status 401.
    credentials: "omit",
    signal: AbortSignal.any([loginRequests.signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]),
  });
  const body = await response.json();
  if (!response.ok) {
    throw new ApiError(response.status, body.message);
  }
  return body;
}

function getAuthorization() {
  return hasLogin() ? `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` : null;
}

export function hasLogin() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

export function forgetLogin() {
  sessionStorage.removeItem(TOKEN_KEY);
  loginRequests.abort();
  loginRequests = new AbortController();
}

/**
 * @param {string} userName
 * @param {string} password
 */
export async function logIn(userName, password) {
  const bytes = new TextEncoder().encode(`${userName}:${password}`);
  const login = await sendRequest("POST", "v1/login", `Basic ${btoa(String.fromCharCode(...bytes))}`);
  sessionStorage.setItem(TOKEN_KEY, login.token);
}

/** Forgets the token at once, whether or not the node can be told. */
export function logOut() {
  const authorization = getAuthorization();
  forgetLogin();
  sendRequest("DELETE", "v1/login", authorization).catch(() => {});
}

/** @returns {Promise<Overview>} */
export function fetchOverview() {
  return sendRequest("GET", "v1/overview", getAuthorization());
}

/**
 * @param {string} clientId
 * @param {number} pendingStartIndex
 * @returns {Promise<Session>}
 */
export function fetchSession(clientId, pendingStartIndex) {
  const path = `v1/sessions/${encodeURIComponent(clientId)}?pending_start_index=${pendingStartIndex}`;
  return sendRequest("GET", path, getAuthorization());
}

/**
 * @param {Record<string, string>} parameters
 * @returns {Promise<SessionPage>}
 */
export function fetchSessions(parameters) {
  return sendRequest("GET", `v1/sessions?${new URLSearchParams(parameters)}`, getAuthorization());
}

/**
 * @param {string} stream
 * @param {{ offsets?: Offsets, default_offset?: number, key?: Bytes | null }} request
 * @returns {Promise<RecordPage>}
 */
export function readRecords(stream, request) {
  return sendRequest("POST", `v1/streams/${encodeURIComponent(stream)}/read`, getAuthorization(), request);
}
