// Switches between the login form and the dashboard, and polls the node.

import { ApiError, STALE_AFTER_MS, fetchOverview, forgetLogin, getErrorMessage, hasLogin, logIn, logOut } from "./api.js";
import { clearDashboard, renderDashboard, showHealth } from "./dashboard.js";
import { deviceListPanel, listDevices } from "./device-list.js";
import { clearDevice, loadHistory, lookUpDevice, refreshDevice, sessionPanel } from "./device.js";
import { getElement, getInput } from "./dom.js";
import { recordsPanel, showStreamRecords } from "./records.js";

const POLL_INTERVAL_MS = 2000;

/** Changes when a login begins or ends, which stops the polls of the previous one. */
let loginGeneration = 0;

/** @type {"steady" | "stalled" | "confirming"} After a stall, bad health is shown only once a second answer has it. */
let contact = "steady";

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

/**
 * Removes everything that the user was shown or has entered. It needs no answer from the node.
 * @param {string} message
 */
function showLogin(message) {
  loginGeneration++;
  contact = "steady";
  getSelection()?.removeAllRanges();
  clearDashboard();
  clearDevice();
  deviceListPanel.clear();
  recordsPanel.clear();
  [...document.forms].forEach((form) => form.reset());
  showView("login");
  showConnectionError(null);
  getElement("login-error").textContent = message;
  getInput("user-name").focus();
}

/** @param {string} reason */
function showStale(reason) {
  showHealth("unknown");
  showConnectionError(`${reason}. The figures are out of date; retrying.`);
  sessionPanel.markStale();
}

/** @param {Overview} overview */
function showOverview(overview) {
  // A node that resumes takes the timeouts of its own pause for failures of its peers.
  if (contact === "stalled" && overview.health.status !== "healthy") {
    contact = "confirming";
    showStale("the node answers again, and its view is being confirmed");
    return;
  }
  contact = "steady";
  showView("dashboard");
  showConnectionError(null);
  renderDashboard(overview);
  refreshDevice();
}

function handleSlowAnswer() {
  // The answer of a node that is always slow must still be shown.
  contact = contact === "confirming" ? contact : "stalled";
  showStale("the node is slow to answer");
}

/**
 * Repeats until the login ends. A hidden tab sends nothing.
 * @param {number} generation the value of `loginGeneration` at the first poll
 */
async function pollOverview(generation = loginGeneration) {
  const isCurrent = () => generation === loginGeneration;
  if (!isCurrent()) {
    return;
  }
  const staleTimer = setTimeout(() => isCurrent() && handleSlowAnswer(), STALE_AFTER_MS);
  try {
    if (document.hidden) {
      showStale("the tab was in the background");
    } else {
      showOverview(await fetchOverview());
    }
  } catch (error) {
    if (!isCurrent()) {
      return;
    }
    if (error instanceof ApiError && (error.status === 401 || (error.status === 403 && hasLogin()))) {
      const message = hasLogin() ? error.message : "";
      forgetLogin();
      showLogin(message);
      return;
    }
    contact = "stalled";
    showStale(getErrorMessage(error));
  } finally {
    clearTimeout(staleTimer);
  }
  setTimeout(() => pollOverview(generation), POLL_INTERVAL_MS);
}

async function submitLogin() {
  const password = getInput("password").value;
  getInput("password").value = "";
  try {
    await logIn(getInput("user-name").value, password);
  } catch (error) {
    getElement("login-error").textContent = getErrorMessage(error);
    return;
  }
  getElement("logout").hidden = false;
  await pollOverview(++loginGeneration);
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
handleSubmit("records-form", showStreamRecords);
handleSubmit("devices-form", listDevices);
handleSubmit("device-form", () => lookUpDevice(getInput("client-id").value));
handleSubmit("device-history-form", loadHistory);
getElement("device-stream").addEventListener("change", loadHistory);
getElement("logout").addEventListener("click", () => {
  logOut();
  showLogin("");
});
await pollOverview();
