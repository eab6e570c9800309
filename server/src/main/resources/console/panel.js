// A part of the page that shows one request's result, and says how old that is.

import { getErrorMessage } from "./api.js";
import { clearSelection, createElement, getElement, updateElement } from "./dom.js";

/** @typedef {import("./dom.js").Content} Content */

/** @template T */
export class Panel {
  /** @type {(() => Promise<T>) | null} */
  #fetchResult = null;
  /** @type {T | null} */
  #result = null;
  /** Numbers the requests, so that a slow answer does not replace a later one. */
  #requestCount = 0;
  #isLoading = false;
  #id;
  #render;
  #staleAfterMs;

  /**
   * @param {string} id of the element
   * @param {(result: T, isStale: boolean) => Content[]} render
   * @param {number | null} staleAfterMs for a panel that is refreshed: the longest wait before it is marked stale
   */
  constructor(id, render, staleAfterMs = null) {
    this.#id = id;
    this.#render = render;
    this.#staleAfterMs = staleAfterMs;
  }

  /**
   * Replaces the content at the user's request.
   * @param {() => Promise<T>} fetchResult
   */
  load(fetchResult) {
    this.clear();
    this.#fetchResult = fetchResult;
    updateElement(this.#id, createElement("p", "muted", "Loading…"));
    this.refresh();
  }

  /** Repeats the latest request, unless it is still running. */
  refresh() {
    if (this.#fetchResult && !this.#isLoading) {
      void this.#sendRequest(this.#fetchResult);
    }
  }

  /** Must be called when the shown result may no longer be true. It overrides a selection. */
  markStale() {
    if (this.#result !== null && !getElement(this.#id).classList.contains("stale")) {
      clearSelection(this.#id);
      updateElement(this.#id, ...this.#render(this.#result, true));
      getElement(this.#id).classList.add("stale");
    }
  }

  clear() {
    this.#requestCount++;
    this.#fetchResult = null;
    this.#isLoading = false;
    clearSelection(this.#id);
    this.#showContent(null, []);
  }

  /** @param {() => Promise<T>} fetchResult */
  async #sendRequest(fetchResult) {
    const requestNumber = ++this.#requestCount;
    const isLatest = () => requestNumber === this.#requestCount;
    const staleTimer =
      this.#staleAfterMs === null ? undefined : setTimeout(() => isLatest() && this.markStale(), this.#staleAfterMs);
    this.#isLoading = true;
    try {
      const result = await fetchResult();
      if (isLatest()) {
        this.#showContent(result, this.#render(result, false));
      }
    } catch (error) {
      if (isLatest()) {
        this.#showContent(null, [createElement("p", "error", getErrorMessage(error))]);
      }
    } finally {
      clearTimeout(staleTimer);
      this.#isLoading &&= !isLatest();
    }
  }

  /**
   * @param {T | null} result
   * @param {Content[]} content
   */
  #showContent(result, content) {
    this.#result = result;
    getElement(this.#id).classList.remove("stale");
    updateElement(this.#id, ...content);
  }
}
