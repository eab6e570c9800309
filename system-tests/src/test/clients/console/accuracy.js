// Checks the views in which a missing distinction would mislead, on the data that ConsoleIT has created.
const assert = require("node:assert/strict");
const { isDeepStrictEqual } = require("node:util");
const { clickButton, lookUpDevice, readColumn } = require("./devices");

/** @typedef {import("playwright-core").Page} Page */

const LISTING_TIMEOUT_MS = 30_000;

/**
 * Returns the index of a color's greatest channel: 0 for red, 1 for green.
 * @param {string} color as `rgb(r, g, b)`
 */
function findDominantChannel(color) {
  const channels = (color.match(/[0-9]+/g) ?? []).map(Number);
  return channels.indexOf(Math.max(...channels));
}

/** @param {Page} page */
async function checkLagWithoutCommit(page) {
  const row = page.locator("#groups tr", { hasText: "uncommitted" });
  await row.locator('td[data-title="Members"]').getByText("0", { exact: true }).waitFor();
  assert.equal(await row.locator('td[data-title="Lag"]').innerText(), "5,000");
  assert.equal(await row.locator('td[data-title="Streams"]').innerText(), "long");
}

/** @param {Page} page */
async function checkWarningColor(page) {
  await page.route("**/v1/overview", async (route) => {
    const overview = await (await route.fetch()).json();
    overview.health.warnings = [{ severity: "healthy", message: "all voters share a rack" }];
    await route.fulfill({ json: overview });
  });
  await page.locator("#problems").getByText("all voters share a rack").waitFor();
  const color = await page.evaluate('getComputedStyle(document.querySelector("#problems > :last-child")).borderLeftColor');
  assert.equal(findDominantChannel(color), 0, color);
  await page.unrouteAll({ behavior: "wait" });
}

/** @param {Page} page */
async function checkPayloadNotation(page) {
  await page.getByLabel("Stream to read").selectOption("notation");
  await clickButton(page, "Show records");
  assert.deepEqual(await readColumn(page, "records", "Payload"), [" a   b ", "base64:/wA=", "/wA=", "\\u{a}\\u{a}"]);
  const labels = await page.evaluate(`[...document.querySelectorAll('#records td[data-title="Payload"] code')]
    .map((code) => getComputedStyle(code, "::before").content)`);
  assert.deepEqual(labels, ["none", "none", '"Base64"', "none"]);
  // Only one of the two is a line feed.
  assert.equal(await page.locator("#records .escape").count(), 1);
}

/** @param {Page} page */
async function checkPastedId(page) {
  await lookUpDevice(page, "spaced ");
  await page.locator("#device dl").waitFor();
  assert.equal(await page.locator("#device code").first().textContent(), "spaced ");
  assert.equal(await page.getByText("whitespace around it was removed").isVisible(), false);

  await lookUpDevice(page, "charger-10 ");
  await page.getByText("Pending commands: 25").waitFor();
  await page.getByText("whitespace around it was removed").waitFor();
  assert.equal((await readColumn(page, "device-connections", "Event")).length, 4);
}

/** @param {Page} page */
async function checkScopeOfList(page) {
  await page.getByLabel("Id prefix").fill("charger- ");
  await clickButton(page, "List devices");
  await page.locator("#devices-section").getByText("Devices without a session are not listed").waitFor();
  await page.getByText("The prefix begins or ends with whitespace.").waitFor();
}

/** @param {Page} page */
async function checkWatchedCommand(page) {
  await lookUpDevice(page, "watched");
  await page.getByText("Pending commands: 1").waitFor();
  await page.locator("#device-outcomes").getByText("None.").waitFor();

  console.log("waiting for the watched device to connect");
  await page.getByText("Pending commands: 0").waitFor();
  assert.deepEqual(await readColumn(page, "device-outcomes", "Outcome"), ["delivered"]);
  await page.locator("#device-connections tbody tr").nth(2).waitFor();
  assert.deepEqual(await readColumn(page, "device-connections", "Event"), ["connected", "disconnected", "connected"]);
}

/**
 * @param {Page} page
 * @param {string[]} expectedStates of the devices on nodes 1 and 2
 */
async function checkGatewayStates(page, expectedStates) {
  await page.getByLabel("Id prefix").fill("on-node-");
  await page.getByLabel("Connection state").selectOption("Online or offline");
  await page.getByLabel("With pending commands").uncheck();
  // A session shard's new leader has no contact with any gateway at first.
  const deadlineMs = Date.now() + LISTING_TIMEOUT_MS;
  let states;
  do {
    await clickButton(page, "List devices");
    await page.locator("#devices table, #devices .error").waitFor();
    states = await page.locator('#devices td[data-title="State"]').allInnerTexts();
  } while (!isDeepStrictEqual(states, expectedStates) && Date.now() < deadlineMs);
  assert.deepEqual(states, expectedStates);
}

/** @param {Page} page */
async function checkAccuracy(page) {
  await checkLagWithoutCommit(page);
  await checkPayloadNotation(page);
  await checkPastedId(page);
  await checkScopeOfList(page);
  await checkWatchedCommand(page);
  await checkWarningColor(page);
  await checkGatewayStates(page, ["connected", "connected"]);
}

module.exports = { checkAccuracy, checkGatewayStates };
