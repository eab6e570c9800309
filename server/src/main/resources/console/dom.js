// Builds elements. A string always becomes a text node, so no client's text is parsed as markup.

/** @typedef {Node | string} Content */

/**
 * @template T
 * @typedef {{ title: string, isNumber?: boolean, render: (row: T) => Content }} Column
 */

const MAX_TABLE_ROWS = 500;

/** Bounds the elements of one text. Further escapes are not highlighted. */
const MAX_MARKED_ESCAPES = 200;

/** Control and format characters, except for the joiners within an emoji. */
const INVISIBLE_CHARACTER =
  /(?!(?<=\p{Extended_Pictographic}(?:\ufe0f|\p{Emoji_Modifier})?)\u200d\p{Extended_Pictographic})[\p{Cc}\p{Cf}]/gu;

/** @type {WeakMap<HTMLElement, string>} The markup of each element's latest update, to detect an equal one. */
const shownMarkup = new WeakMap();

/** @type {Map<string, Content[]>} By element id, the content that waits for the end of a selection. */
const deferredUpdates = new Map();

document.addEventListener("selectionchange", () =>
  [...deferredUpdates].forEach(([id, children]) => updateElement(id, ...children)),
);

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) {
    throw new Error(`no element has id=${id}`);
  }
  return element;
}

/** @param {string} id of an input or select element */
export function getInput(id) {
  return /** @type {HTMLInputElement} */ (getElement(id));
}

/**
 * @param {string} tag
 * @param {string} className
 * @param {Content[]} children
 */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * Shows a client's text, with its invisible characters spelled out.
 * @param {string} text
 */
export function createCode(text) {
  const code = createElement("code", "");
  let startIndex = 0;
  let escapeCount = 0;
  for (const { 0: character, index } of text.matchAll(INVISIBLE_CHARACTER)) {
    if (escapeCount++ === MAX_MARKED_ESCAPES) {
      break;
    }
    code.append(text.slice(startIndex, index), createElement("span", "escape", formatEscape(character)));
    startIndex = index + character.length;
  }
  code.append(text.slice(startIndex).replace(INVISIBLE_CHARACTER, formatEscape));
  return code;
}

/** @param {string} character */
function formatEscape(character) {
  return `\\u{${character.codePointAt(0)?.toString(16)}}`;
}

/**
 * Explains an empty result if `text` has whitespace at an end, which an input field does not show.
 * @param {string} name of the input
 * @param {string} text
 */
export function createWhitespaceNotice(name, text) {
  return text === text.trim() ? "" : createElement("p", "notice warning", `The ${name} begins or ends with whitespace.`);
}

/**
 * @param {string} className
 * @param {Content} label
 * @param {() => void} action
 */
export function createButton(className, label, action) {
  const button = createElement("button", className, label);
  button.addEventListener("click", action);
  return button;
}

/** @param {string} state an API constant, which is also a CSS class */
export function createPill(state) {
  return createElement("span", `pill ${state}`, state.replaceAll("_", " "));
}

/**
 * @template T
 * @param {T[]} rows
 * @param {string} emptyText shown in place of a table without rows
 * @param {Column<T>[]} columns
 */
export function createTable(rows, emptyText, columns) {
  if (rows.length === 0) {
    return createElement("p", "muted", emptyText);
  }
  const createRow = (/** @type {string} */ tag, /** @type {(c: Column<T>) => Content} */ render) => {
    const cells = columns.map((column) => {
      const cell = createElement(tag, column.isNumber ? "number" : "", render(column));
      // A narrow screen shows the title beside each cell.
      cell.dataset.title = column.title;
      return cell;
    });
    return createElement("tr", "", ...cells);
  };
  const table = createElement(
    "table",
    "",
    createElement("thead", "", createRow("th", (column) => column.title)),
    createElement("tbody", "", ...rows.slice(0, MAX_TABLE_ROWS).map((row) => createRow("td", (c) => c.render(row)))),
  );
  const omittedCount = rows.length - MAX_TABLE_ROWS;
  return omittedCount > 0
    ? createElement("div", "", table, createElement("p", "muted", `${omittedCount} more rows are not shown.`))
    : table;
}

/** @param {HTMLElement} element */
function hasSelection(element) {
  const selection = getSelection();
  return selection !== null && !selection.isCollapsed && selection.containsNode(element, true);
}

/**
 * Lets the next update of element `id` through.
 * @param {string} id
 */
export function clearSelection(id) {
  if (hasSelection(getElement(id))) {
    getSelection()?.removeAllRanges();
  }
}

/**
 * Replaces the content of element `id`. While that would discard selected text, the element is marked as paused.
 * @param {string} id
 * @param {Content[]} children
 */
export function updateElement(id, ...children) {
  const element = getElement(id);
  const markup = children.map((child) => (child instanceof Element ? child.outerHTML : child)).join("");
  const isChanged = markup !== shownMarkup.get(element);
  if (isChanged && hasSelection(element)) {
    deferredUpdates.set(id, children);
    element.dataset.paused ??= `Paused at ${new Date().toLocaleTimeString()} while text is selected`;
    return;
  }
  deferredUpdates.delete(id);
  delete element.dataset.paused;
  if (isChanged) {
    const listDetails = () => [...element.querySelectorAll("details")];
    const openKeys = listDetails().flatMap((details) => (details.open ? [details.dataset.key] : []));
    shownMarkup.set(element, markup);
    element.replaceChildren(...children);
    listDetails().forEach((details) => (details.open = openKeys.includes(details.dataset.key)));
  }
}

/**
 * Replaces the options only when they change, because that closes an open list.
 * @param {string} id of a select element
 * @param {string[]} values
 * @param {(value: string) => string} formatLabel
 */
export function updateOptions(id, values, formatLabel = (value) => value) {
  const select = /** @type {HTMLSelectElement} */ (getElement(id));
  if (JSON.stringify(values) !== JSON.stringify([...select.options].map((option) => option.value))) {
    const selected = select.value;
    select.replaceChildren(...values.map((value) => new Option(formatLabel(value), value, false, value === selected)));
  }
}
