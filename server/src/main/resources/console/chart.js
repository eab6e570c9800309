// A line chart of the last minutes, drawn as SVG.

import { createElement } from "./dom.js";

const MIN_SPAN_MS = 60_000;
const MAX_SPAN_MS = 600_000;

/** A longer time between two points means that polls failed, and is not bridged. */
const MAX_GAP_MS = 10_000;

const MARGIN = { left: 62, right: 4, top: 8, bottom: 22 };
const GRID_STEP_COUNT = 4;

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {string} text
 */
function createShape(tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, String(value)));
  shape.textContent = text;
  return shape;
}

/**
 * Returns a round distance between grid lines at which the top line is not below `maximum`.
 * @param {number} maximum
 * @param {boolean} isBytes whether powers of two are round
 */
function chooseGridStep(maximum, isBytes) {
  const minimumStep = Math.max(1, maximum / GRID_STEP_COUNT);
  if (isBytes) {
    return 2 ** Math.ceil(Math.log2(minimumStep));
  }
  const scale = 10 ** Math.floor(Math.log10(minimumStep));
  return scale * ([1, 2, 3, 5].find((factor) => factor * scale >= minimumStep) ?? 10);
}

export class Chart {
  /** @type {{ timeMs: number, values: (number | null)[] }[]} */
  #points = [];
  /** @type {number | null} */
  #pointerX = null;
  #legend = createElement("div", "legend");
  #plot;
  #seriesNames;
  #format;
  #isBytes;

  /**
   * @param {string} title
   * @param {string[]} seriesNames at most three
   * @param {import("./format.js").Formatter} format
   */
  constructor(title, seriesNames, format, isBytes = false) {
    this.#seriesNames = seriesNames;
    this.#format = format;
    this.#isBytes = isBytes;
    this.#plot = createShape("svg", { role: "img", "aria-label": title });
    this.element = createElement("div", "card chart", createElement("h2", "", title), this.#legend, this.#plot);
    this.#plot.addEventListener("pointermove", (event) =>
      this.#movePointer(event.clientX - this.#plot.getBoundingClientRect().left),
    );
    this.#plot.addEventListener("pointerleave", () => this.#movePointer(null));
    new ResizeObserver(() => this.#drawPlot()).observe(this.element);
  }

  /**
   * @param {number} timeMs
   * @param {(number | null)[]} values one per series
   */
  addPoint(timeMs, values) {
    this.#points = [...this.#points.filter((point) => point.timeMs > timeMs - MAX_SPAN_MS), { timeMs, values }];
    this.#drawPlot();
  }

  clearPoints() {
    this.#points = [];
    this.#drawPlot();
  }

  /** @param {number | null} pointerX */
  #movePointer(pointerX) {
    this.#pointerX = pointerX;
    this.#drawPlot();
  }

  #drawPlot() {
    const points = this.#points;
    const { width, height } = this.#plot.getBoundingClientRect();
    const endMs = points.at(-1)?.timeMs ?? Date.now();
    const spanMs = Math.max(MIN_SPAN_MS, endMs - (points[0]?.timeMs ?? endMs));
    const step = chooseGridStep(Math.max(0, ...points.flatMap((p) => p.values.map((v) => v ?? 0))), this.#isBytes);
    const right = width - MARGIN.right;
    const bottom = height - MARGIN.bottom;
    const toX = (/** @type {number} */ timeMs) => right - ((endMs - timeMs) / spanMs) * (right - MARGIN.left);
    const toY = (/** @type {number} */ value) => bottom - (value / step / GRID_STEP_COUNT) * (bottom - MARGIN.top);

    const shapes = [];
    for (let index = 0; index <= GRID_STEP_COUNT; index++) {
      const y = toY(index * step);
      shapes.push(
        createShape("line", { x1: MARGIN.left, x2: right, y1: y, y2: y }),
        createShape("text", { x: MARGIN.left - 8, y: y + 4, "text-anchor": "end" }, this.#format(index * step)),
      );
    }
    ["start", "middle", "end"].forEach((anchor, index) => {
      const timeMs = endMs - spanMs + (index * spanMs) / 2;
      const label = new Date(timeMs).toLocaleTimeString("en-GB");
      shapes.push(createShape("text", { x: toX(timeMs), y: height - 4, "text-anchor": anchor }, label));
    });
    this.#seriesNames.forEach((_, series) => {
      const commands = points.map(({ timeMs, values }, index) => {
        const previous = points[index - 1];
        const isJoined = previous && previous.values[series] !== null && timeMs - previous.timeMs < MAX_GAP_MS;
        const value = values[series];
        // "h0" draws a point without neighbors as a dot.
        return value === null ? "" : `${isJoined ? "L" : "M"}${toX(timeMs)} ${toY(value)}h0`;
      });
      shapes.push(createShape("path", { class: `series-${series}`, d: commands.join("") }));
    });

    const pointerX = this.#pointerX;
    const hovered = pointerX === null ? undefined : points.find((point) => toX(point.timeMs) >= pointerX);
    if (hovered) {
      const x = toX(hovered.timeMs);
      shapes.push(createShape("line", { class: "cursor", x1: x, x2: x, y1: MARGIN.top, y2: bottom }));
    }
    this.#plot.replaceChildren(...shapes);
    this.#drawLegend((hovered ?? points.at(-1))?.values ?? []);
  }

  /** @param {(number | null)[]} values */
  #drawLegend(values) {
    this.#legend.replaceChildren(
      ...this.#seriesNames.map((name, series) =>
        createElement(
          "span",
          "",
          createElement("span", `cell series-${series}`),
          name,
          createElement("b", "", this.#format(values[series] ?? null)),
        ),
      ),
    );
  }
}
