// Shows a record's key or value. A long one is collapsed, and says so.

import { createCode, createElement } from "./dom.js";
import { UNKNOWN, formatCount } from "./format.js";

const MAX_PREVIEW_GRAPHEMES = 80;
const SEGMENTER = new Intl.Segmenter();

/**
 * Shows text as it is, and Base64 with a label that is no part of the text.
 * @param {Bytes} bytes
 * @param {number} [endIndex] in the text or in the Base64
 */
export function createBytes(bytes, endIndex) {
  const code = createCode((bytes.text ?? bytes.base64 ?? "").slice(0, endIndex));
  if (bytes.text === undefined) {
    code.dataset.encoding = "Base64";
  }
  return code;
}

/**
 * Returns the index at which the preview of `text` ends, which is never inside a grapheme cluster.
 * @param {string} text
 */
function findPreviewEnd(text) {
  let graphemeCount = 0;
  for (const { index } of SEGMENTER.segment(text)) {
    if (graphemeCount++ === MAX_PREVIEW_GRAPHEMES) {
      return index;
    }
  }
  return text.length;
}

/** @param {StoredRecord | null} record null if it cannot be read */
export function createPayload(record) {
  if (!record?.value) {
    return record ? createElement("span", "muted", "null") : UNKNOWN;
  }
  const text = record.value.text ?? record.value.base64 ?? "";
  const previewEnd = findPreviewEnd(text);
  if (previewEnd === text.length && !record.is_truncated) {
    return createBytes(record.value);
  }
  const byteCount = formatCount(
    record.value.base64 === undefined ? new TextEncoder().encode(text).length : atob(record.value.base64).length,
  );
  const label = record.is_truncated ? `… the first ${byteCount} bytes of a larger record` : `… all ${byteCount} bytes`;
  const summary = createElement("summary", "", createBytes(record.value, previewEnd), createElement("span", "", label));
  const details = createElement("details", "payload", summary, createBytes(record.value));
  details.dataset.key = `${record.topic}/${record.shard}@${record.offset}`;
  return details;
}
