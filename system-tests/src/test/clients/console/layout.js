// Checks the layout on a laptop and on a phone.
const assert = require("node:assert/strict");

const LIST_BROKEN_NAMES = `[...document.querySelectorAll("code")]
  .filter((code) => code.textContent.length <= 36 && code.getBoundingClientRect().height > 24)
  .map((code) => code.textContent)`;

const LIST_OVERFLOWS = `[document.documentElement, ...document.querySelectorAll("header, .card, .scroll, .wide")]
  .filter((element) => element.scrollWidth > element.clientWidth)
  .map((element) => element.id || element.tagName)`;

/**
 * @param {import("playwright-core").Page} page
 * @param {string} outputDirectory
 */
async function checkLayout(page, outputDirectory) {
  for (const width of [375, 1280]) {
    await page.setViewportSize({ width, height: 900 });
    await page.screenshot({ path: `${outputDirectory}/width-${width}.png`, fullPage: true });
    assert.deepEqual(await page.evaluate(LIST_BROKEN_NAMES), [], `width=${width}`);
    assert.deepEqual(await page.evaluate(LIST_OVERFLOWS), [], `width=${width}`);
  }
}

module.exports = { checkLayout };
