// Uses the web console in headless Chromium, as ConsoleIT directs, and saves screenshots.
// Arguments: the console's URL, the admin's password file, the markup (in hex) that ConsoleIT has
// used as a client id, topic, payload and group id, and the screenshots' directory.
// CHROMIUM names the browser's executable if it is not `chromium` on the PATH.
const assert = require("node:assert/strict");
const { execFileSync } = require("node:child_process");
const { readFileSync } = require("node:fs");
const { chromium } = require("playwright-core");
const { checkAccuracy, checkGatewayStates } = require("./accuracy");
const { checkDeviceHistory, checkDeviceList, checkPendingCommands, checkStreamRecords, lookUpDevice } = require("./devices");
const { checkLayout } = require("./layout");

/** @typedef {import("playwright-core").Page} Page */

const [url, passwordFile, markupHex, outputDirectory] = process.argv.slice(2);
const markup = Buffer.from(markupHex, "hex").toString();

/**
 * @param {Page} page
 * @param {string} password
 */
async function submitLogin(page, password) {
  await page.getByLabel("User").fill("admin");
  await page.getByLabel("Password").fill(password);
  await page.getByRole("button", { name: "Log in" }).click();
}

/** @param {Page} page */
async function checkLogin(page) {
  const response = await page.goto(url);
  assert.match(response?.headers()["content-security-policy"] ?? "", /default-src 'none'/);
  await submitLogin(page, "wrong password");
  await page.getByText("wrong user name").waitFor();
  await page.screenshot({ path: `${outputDirectory}/login.png` });
  await submitLogin(page, readFileSync(passwordFile, "utf8").trim());
  await page.locator("#health .healthy").waitFor();
  await page.reload();
  await page.locator("#health .healthy").waitFor();
}

/** @param {Page} page */
async function checkFigures(page) {
  for (const name of ["Acknowledgment p99", "Command p99"]) {
    await page.locator(".tile", { hasText: name }).getByText(/[0-9] m?s$/).waitFor();
  }
  await page.locator(".tile", { hasText: "Records per second" }).getByText(/^[1-9]/).waitFor();
  await page.locator('.chart path[d^="M"]').first().waitFor({ state: "attached" });
  assert.equal(await page.locator("#nodes .pill.up").count(), 3);
  await page.getByLabel("Show shards").selectOption("readings");
  await page.locator("#shards").getByText("readings/5").waitFor();
  console.log("the figures are shown");
}

/** @param {Page} page */
async function checkMarkupStaysText(page) {
  await page.locator("#groups").getByText(markup, { exact: true }).waitFor();
  await page.getByLabel("Client id").fill(`${markup}?`);
  await page.getByRole("button", { name: "Look up" }).click();
  await page.locator("#device").getByText(`'${markup}?' has no session`).waitFor();
  await page.getByLabel("Client id").fill(markup);
  await page.getByRole("button", { name: "Look up" }).click();
  await page.getByText("Pending commands: 1").waitFor();
  // The client id, the subscription, and the pending message's topic and payload.
  assert.equal(await page.locator("#device").getByText(markup, { exact: true }).count(), 4);
  await page.getByLabel("Id prefix").fill(markup);
  await page.getByRole("button", { name: "List devices" }).click();
  await page.locator("#devices").getByText(markup, { exact: true }).waitFor();
  await page.getByLabel("Stream to read").selectOption("mqtt");
  await page.getByRole("button", { name: "Show records" }).click();
  await page.locator("#records").getByText(markup, { exact: true }).nth(1).waitFor();
  assert.equal(await page.locator("main img, section.card b").count(), 0);
  await assert.rejects(page.evaluate("document.body.innerHTML = '<b>'"), /TrustedHTML/);
}

/** @param {Page} page */
async function checkStaleFigures(page) {
  await page.waitForRequest((request) => request.url().includes("/v1/sessions/"));

  await page.route("**/v1/overview", async (route) => {
    const overview = await (await route.fetch()).json();
    Object.assign(overview.nodes[1], { state: "unreachable", load: null });
    await route.fulfill({ json: overview });
  });
  await page.locator(".tile", { hasText: "Connected devices" }).locator("strong", { hasNotText: /[0-9]/ }).waitFor();
  assert.doesNotMatch(await page.locator(".tile", { hasText: "Records per second" }).innerText(), /[0-9]/);
  await page.unrouteAll({ behavior: "wait" });

  // The view of a node that has just resumed.
  await page.route("**/v1/overview", async (route) => {
    const overview = await (await route.fetch()).json();
    overview.nodes.slice(1).forEach((/** @type {object} */ node) => Object.assign(node, { state: "unreachable", load: null }));
    overview.health.status = "degraded";
    overview.health.problems = [{ severity: "degraded", message: "not answering: node 1, node 2" }];
    await route.fulfill({ json: overview });
  });
  await page.getByText("Node 0 reaches no other node").waitFor();
  await page.locator("#health .unknown").waitFor();
  assert.equal(await page.getByText("not answering").isVisible(), false);
  await page.unrouteAll({ behavior: "wait" });

  // The request gets no response, as from a node that hangs.
  await page.route("**/v1/overview", () => {}, { times: 1 });
  await page.getByText("is slow to answer").waitFor();
  await page.locator("#health .unknown").waitFor();
  await page.locator("#health .healthy").waitFor();
}

/** @param {Page} page */
async function checkSelectionPause(page) {
  const nodes = page.locator("#nodes");
  await nodes.locator("code").first().selectText();
  await page.locator("#nodes[data-paused]").waitFor();
  assert.match(await page.evaluate('getComputedStyle(document.getElementById("nodes"), "::after").content'), /Paused at/);
  const pausedText = await nodes.innerText();
  await page.evaluate("getSelection().removeAllRanges()");
  await page.locator("#nodes:not([data-paused])").waitFor();
  assert.notEqual(await nodes.innerText(), pausedText);
}

/** @param {Page} page */
async function checkNothingRemains(page) {
  await page.getByLabel("Password").waitFor({ timeout: 5000 });
  assert.equal(await page.title(), "Onelog");
  assert.equal(await page.locator("table, dl, .pill, .tile").count(), 0);
  assert.equal(await page.evaluate('[...document.querySelectorAll("input:not([type])")].map((e) => e.value).join("")'), "");
  assert.equal(await page.evaluate("sessionStorage.length"), 0);
}

/**
 * @param {Page} page
 * @param {Page} secondPage logs out while the node hangs
 */
async function checkHangingNode(page, secondPage) {
  await checkLogin(secondPage);
  for (const tab of [page, secondPage]) {
    await lookUpDevice(tab, "online");
    await tab.locator("#device .pill.connected").waitFor();
  }
  await page.locator("#device code").first().selectText();

  console.log("waiting for node 0 to hang");
  await page.locator("#device .pill.unknown").waitFor();
  await page.locator("#health .unknown").waitFor();
  await page.screenshot({ path: `${outputDirectory}/hanging-node.png` });
  await secondPage.getByRole("button", { name: "Log out" }).click();
  await checkNothingRemains(secondPage);

  console.log("waiting for node 0 to resume");
  await page.locator("#device .pill.connected").waitFor();
  await page.locator("#health .healthy").waitFor();
  await checkNothingRemains(secondPage);
  await secondPage.close();
}

/** @param {Page} page */
async function checkEndedLogin(page) {
  await page.evaluate(`fetch("v1/login", {
    method: "DELETE",
    headers: { Authorization: "Bearer " + sessionStorage.getItem("onelog-token") },
  }).then(() => {})`);
  await page.getByLabel("Password").waitFor();
  await checkNothingRemains(page);
}

/**
 * @param {Page} page
 * @param {Page} secondPage
 */
async function browseConsole(page, secondPage) {
  /** @type {string[]} */
  const problems = [];
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("dialog", (dialog) => problems.push(`dialog: ${dialog.message()}`));
  page.on("request", (request) => request.url().startsWith(url) || problems.push(request.url()));
  page.on("console", (message) => /Content Security/.test(message.text()) && problems.push(message.text()));

  await checkLogin(page);
  await checkFigures(page);
  await checkMarkupStaysText(page);
  await checkStaleFigures(page);
  await checkSelectionPause(page);
  await checkAccuracy(page);
  await checkStreamRecords(page);
  await checkDeviceList(page);
  await checkPendingCommands(page);
  await checkDeviceHistory(page);
  await checkLayout(page, outputDirectory);
  await page.evaluate("scrollTo(0, 0)");
  await page.screenshot({ path: `${outputDirectory}/healthy.png`, fullPage: true });
  await checkHangingNode(page, secondPage);

  console.log("waiting for node 2 to die");
  await page.locator("#nodes .pill.dead").waitFor();
  await page.locator("#health .degraded").waitFor();
  await page.getByText("declared dead: node 2").waitFor();
  assert.doesNotMatch(await page.locator("#problems").innerText(), /drain/);
  await lookUpDevice(page, "on-node-2");
  await page.locator("#device .pill.gateway_out_of_contact").waitFor();
  await checkGatewayStates(page, ["connected", "gateway out of contact"]);
  await page.screenshot({ path: `${outputDirectory}/dead-node.png`, fullPage: true });

  await checkEndedLogin(page);
  assert.deepEqual(problems, []);
}

async function main() {
  const browser = await chromium.launch({
    executablePath: process.env.CHROMIUM ?? execFileSync("sh", ["-c", "command -v chromium"]).toString().trim(),
  });
  try {
    const context = await browser.newContext({ viewport: { width: 1440, height: 900 } });
    context.setDefaultTimeout(50_000);
    await browseConsole(await context.newPage(), await context.newPage());
    console.log("done");
  } finally {
    await browser.close();
  }
}

main().catch((error) => {
  console.error(error);
  process.exitCode = 1;
});
