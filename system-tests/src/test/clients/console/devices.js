// Checks the panels of devices and records against the fleet that ConsoleIT has created.
const assert = require("node:assert/strict");

/** @typedef {import("playwright-core").Page} Page */

/**
 * @param {Page} page
 * @param {string} name
 */
function clickButton(page, name) {
  return page.getByRole("button", { name, exact: true }).click();
}

/**
 * Waits for the panel's table, and returns one of its columns.
 * @param {Page} page
 * @param {string} panelId
 * @param {string} title
 */
async function readColumn(page, panelId, title) {
  const cells = page.locator(`#${panelId} td[data-title="${title}"]`);
  await cells.first().waitFor();
  return cells.allInnerTexts();
}

/**
 * @param {Page} page
 * @param {string} clientId
 */
async function lookUpDevice(page, clientId) {
  await page.getByLabel("Client id").fill(clientId);
  await clickButton(page, "Look up");
}

/** @param {Page} page */
async function checkStreamRecords(page) {
  const expectedPayloads = Array.from({ length: 20 }, (_, index) => `reading ${25 - index}`);
  await page.getByLabel("Stream to read").selectOption("readings");
  await clickButton(page, "Show records");
  assert.deepEqual(await readColumn(page, "records", "Payload"), expectedPayloads);

  await page.getByLabel("Stream to read").selectOption("long");
  await page.getByLabel("Key", { exact: true }).fill("rare");
  await clickButton(page, "Show records");
  assert.deepEqual(await readColumn(page, "records", "Payload"), ["v4999", "v0"]);

  await page.getByLabel("Stream to read").selectOption("readings");
  await page.getByLabel("Key", { exact: true }).fill("charger-11");
  await clickButton(page, "Show records");
  await page.locator("#records").getByText("None.").waitFor();

  await page.route("**/v1/streams/readings/read", async (route) => {
    await route.fulfill({ json: { ...(await (await route.fetch()).json()), unavailable_shards: [3] } });
  }, { times: 1 });
  await clickButton(page, "Show records");
  await page.locator("#records").getByText("Incomplete. These shards could not be read: 3.").waitFor();
}

/** @param {Page} page */
async function checkDeviceList(page) {
  const expectedIds = Array.from({ length: 55 }, (_, index) => `charger-${10 + index}`);
  await page.getByLabel("Id prefix").fill("charger-");
  await page.getByLabel("Connection state").selectOption("Offline");
  await clickButton(page, "List devices");
  assert.deepEqual(await readColumn(page, "devices", "Device"), expectedIds.slice(0, 50));
  await clickButton(page, "Next page");
  assert.deepEqual(await readColumn(page, "devices", "Device"), expectedIds.slice(50));
  await page.getByText("Page 2, the last").waitFor();
  await clickButton(page, "Previous page");
  assert.deepEqual(await readColumn(page, "devices", "Device"), expectedIds.slice(0, 50));

  for (const state of ["Online", "Offline for 1 hour or more"]) {
    await page.getByLabel("Connection state").selectOption(state);
    await clickButton(page, "List devices");
    await page.getByText("No device matches.").waitFor();
  }
  await page.getByLabel("Connection state").selectOption("Offline");
  await page.getByLabel("With pending commands").check();
  await clickButton(page, "List devices");
  assert.deepEqual(await readColumn(page, "devices", "Device"), ["charger-10"]);
  await clickButton(page, "charger-10");
}

/** @param {Page} page */
async function checkPendingCommands(page) {
  const emoji = "👩‍🔧";
  await page.getByText("Showing 1 to 20 of 25").waitFor();
  await clickButton(page, "Newer");
  await page.getByText("Showing 21 to 25 of 25").waitFor();
  assert.equal((await readColumn(page, "device", "Payload"))[0], "command 21");
  assert.equal(await page.locator("#device summary code").textContent(), `x${emoji.repeat(79)}`);
  await page.getByText("all 1,654 bytes").click();
  // The payload stays open through a refresh.
  await page.waitForResponse((response) => response.url().includes("/v1/sessions/charger-10"));
  assert.equal(await page.locator("#device details[open] > code").innerText(), `x${emoji.repeat(150)}end`);
}

/** @param {Page} page */
async function checkDeviceHistory(page) {
  assert.deepEqual(await readColumn(page, "device-connections", "Event"), [
    "disconnected",
    "connected",
    "disconnected",
    "connected",
  ]);
  assert.equal((await readColumn(page, "device-connections", "Reason"))[0], "client disconnect");
  assert.deepEqual(await readColumn(page, "device-outcomes", "Outcome"), ["delivered"]);
  assert.equal((await readColumn(page, "device-records", "Payload"))[0], "reading 25");
  await page.getByLabel("Records of").selectOption("commands");
  assert.equal((await readColumn(page, "device-records", "Payload"))[1], "command 24");
}

module.exports = {
  checkDeviceHistory,
  checkDeviceList,
  checkPendingCommands,
  checkStreamRecords,
  clickButton,
  lookUpDevice,
  readColumn,
};
