// Switches between the login form and the dashboard, and polls the node.

import { ApiError, fetchOverview, forgetLogin, hasLogin, logIn, logOut } from "./api.js";
import { renderDashboard } from "./dashboard.js";
import { forgetDevice, lookUpDevice, refreshDevice } from "./device.js";
import { createPill, getElement, getInput } from "./dom.js";

const POLL_INTERVAL_MS = 2000;

/** Longer than a node waits for the reports of the others. */
const STALE_AFTER_MS = 4000;

/** @param {unknown} error */
function getMessage(error) {
  return error instanceof ApiError ? error.message : "the node does not answer";
}

/** @param {"login" | "dashboard"} view */
function showView(view) {
  getElement("login").hidden = view !== "login";
  getElement("dashboard").hidden = view !== "dashboard";
  getElement("navigation").hidden = view !== "dashboard";
  getElement("logout").hidden = !hasLogin();
}

/** @param {string | null} message null once the node answers again */
function showConnectionError(message) {
  const notice = getElement("connection-error");
  notice.hidden = message === null;
  notice.textContent = message;
  getElement("dashboard").classList.toggle("stale", message !== null);
}

/** @param {string} message */
function showLogin(message) {
  forgetLogin();
  forgetDevice();
  showView("login");
  showConnectionError(null);
  ["health", "cluster-name", "device"].forEach((id) => getElement(id).replaceChildren());
  getElement("login-error").textContent = message;
  getInput("user-name").focus();
}

/** @param {string} reason */
function showStale(reason) {
  getElement("health").replaceChildren(createPill("unknown"));
  document.title = "Onelog";
  showConnectionError(`${reason}. The figures are out of date; retrying.`);
}

/** Repeats until a login is needed. A hidden tab sends nothing. */
async function pollOverview() {
  const staleTimer = setTimeout(() => showStale("the node is slow to answer"), STALE_AFTER_MS);
  try {
    if (!document.hidden) {
      const overview = await fetchOverview();
      showView("dashboard");
      showConnectionError(null);
      renderDashboard(overview);
      refreshDevice();
    }
  } catch (error) {
    if (error instanceof ApiError && (error.status === 401 || (error.status === 403 && hasLogin()))) {
      showLogin(hasLogin() ? error.message : "");
      return;
    }
    showStale(getMessage(error));
  } finally {
    clearTimeout(staleTimer);
  }
  setTimeout(pollOverview, POLL_INTERVAL_MS);
}

async function submitLogin() {
  const password = getInput("password").value;
  getInput("password").value = "";
  try {
    await logIn(getInput("user-name").value, password);
  } catch (error) {
    getElement("login-error").textContent = getMessage(error);
    return;
  }
  await pollOverview();
}

/**
 * @param {string} formId
 * @param {() => void} action
 */
function handleSubmit(formId, action) {
  getElement(formId).addEventListener("submit", (event) => {
    event.preventDefault();
    action();
  });
}

handleSubmit("login", submitLogin);
handleSubmit("device-form", lookUpDevice);
// Reloading discards everything that the user was shown.
getElement("logout").addEventListener("click", () => logOut().finally(() => location.reload()));
await pollOverview();
