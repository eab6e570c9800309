// Usage: node browser_login.js URL USER PASSWORD_FILE
// Logs in over a WebSocket of Chromium, and prints the return code of the CONNACK.
const { execFileSync } = require("node:child_process");
const { readFileSync } = require("node:fs");
const { chromium } = require("playwright-core");

/** @param {string} text */
function encodeString(text) {
  const bytes = Buffer.from(text);
  return [0, bytes.length, ...bytes];
}

/** @param {{url: string, connect: number[]}} request */
function exchangeConnect({ url, connect }) {
  return new Promise((resolve) => {
    const socket = new WebSocket(url, "mqtt");
    socket.binaryType = "arraybuffer";
    socket.onopen = () => socket.send(new Uint8Array(connect));
    socket.onmessage = (event) => resolve(`CONNACK ${new Uint8Array(event.data)[3]}`);
    socket.onclose = () => resolve("closed");
  });
}

async function runLogin() {
  const [url, user, passwordFile] = process.argv.slice(2);
  const credentials = [user, readFileSync(passwordFile, "utf8").trim()];
  const body = [...encodeString("MQTT"), 4, 0xc2, 0, 60, ...["browser", ...credentials].flatMap(encodeString)];
  const browser = await chromium.launch({
    executablePath: process.env.CHROMIUM ?? execFileSync("sh", ["-c", "command -v chromium"]).toString().trim(),
    args: ["--ignore-certificate-errors"],
  });
  try {
    const page = await browser.newPage();
    console.log(await page.evaluate(exchangeConnect, { url, connect: [0x10, body.length, ...body] }));
  } finally {
    await browser.close();
  }
}

runLogin();
