// A table with search, sorting and paging.
import { pollAPI } from "./api.js";
import { createElement, createNote, createUnknownNote, updateChildren } from "./dom.js";
import { compareNames } from "./format.js";

// A table with at most this many rows has no search field.
const MAX_PLAIN_ROW_COUNT = 10;

/** @template Row @typedef {(row: Row) => import("./dom.js").Content} Renderer */
/**
 * Only a column with getKey can be sorted, and only text keys are searched. Without render, a cell is its key.
 * @template Row @typedef {Record<string, Renderer<Row> | {getKey: (row: Row) => string | number, render?: Renderer<Row>}>} Columns
 */

/** @param {string | number} a @param {string | number} b */
const compareKeys = (a, b) => (typeof a === "string" ? compareNames(a, String(b)) : Number(a > Number(b)) - Number(a < Number(b)));

/** @template Row */
export class Table {
  #body = createElement("div", { class: "scroll" }, createNote("Loading…"));
  #search = createElement("input", { type: "search", placeholder: "Search", "aria-label": "Search" });
  #range = createElement("span", { class: "muted" });
  #previous = createElement("button", { "aria-label": "Previous page" }, "‹");
  #next = createElement("button", { "aria-label": "Next page" }, "›");
  #controls = createElement("div", { class: "table-controls", hidden: "" }, this.#search, this.#range, this.#previous, this.#next);
  element = createElement("div", { class: "table" }, this.#controls, this.#body);
  #columns;
  #emptyText;
  #pageLength;
  /** @type {Row[]} */
  #rows = [];
  #isTruncated = false;
  /** Whether the API has selected the rows by a search. */
  #isSearchResult = false;
  #pageIndex = 0;
  #order = { heading: "", sign: 1 };

  /** @param {Columns<Row>} columns @param {string} emptyText */
  constructor(columns, emptyText, pageLength = 40) {
    this.#columns = Object.entries(columns).map(([heading, column]) => (typeof column === "function"
      ? { heading, render: column, getKey: undefined }
      : { heading, render: (/** @type {Row} */ row) => String(column.getKey(row)), ...column }));
    this.#emptyText = emptyText;
    this.#pageLength = pageLength;
    this.#search.addEventListener("input", () => this.#showPage(0));
    this.#previous.addEventListener("click", () => this.#showPage(this.#pageIndex - 1));
    this.#next.addEventListener("click", () => this.#showPage(this.#pageIndex + 1));
    this.#body.addEventListener("click", ({ target }) => {
      if (!(target instanceof HTMLButtonElement)) return;
      this.#order = { heading: target.value, sign: this.#order.heading === target.value ? -this.#order.sign : 1 };
      this.#showPage(0);
    });
  }

  /** @param {Row[] | undefined} rows undefined if the request for them failed. */
  setRows(rows, isTruncated = false) {
    if (!rows) {
      this.#controls.hidden = true;
      updateChildren(this.#body, [createUnknownNote()]);
      return;
    }
    [this.#rows, this.#isTruncated] = [rows, isTruncated];
    this.#showPage(this.#pageIndex);
  }

  /**
   * Polls for the rows. With isSearchRemote, the API selects them by the parameter search, since it has more than it returns.
   * @template {object} Response
   * @param {AbortSignal} signal @param {Parameters<typeof pollAPI>[1]} request @param {(response: Response) => Row[]} getRows
   */
  pollRows(signal, request, getRows, isSearchRemote = false) {
    let polling = new AbortController();
    const restartPolling = () => {
      polling.abort();
      polling = new AbortController();
      const search = (isSearchRemote && this.#search.value.trim()) || undefined;
      pollAPI(AbortSignal.any([signal, polling.signal]), { ...request, getQuery: () => ({ ...request.getQuery?.(), search }) },
        (/** @type {Response & {is_truncated?: boolean} | undefined} */ list) => {
          this.#isSearchResult = search !== undefined;
          this.setRows(list && getRows(list), list?.is_truncated);
        });
    };
    if (isSearchRemote) this.#search.addEventListener("input", restartPolling);
    restartPolling();
  }

  #selectRows() {
    const terms = this.#search.value.toLowerCase().split(/\s+/).filter(Boolean);
    const rows = this.#rows.filter((row) => terms.every((term) =>
      this.#columns.map(({ getKey }) => getKey?.(row)).some((key) => typeof key === "string" && key.toLowerCase().includes(term))));
    const getKey = this.#columns.find(({ heading }) => heading === this.#order.heading)?.getKey;
    if (!getKey) return rows;
    return rows.map((row) => ({ row, key: getKey(row) })).sort((a, b) => this.#order.sign * compareKeys(a.key, b.key)).map(({ row }) => row);
  }

  #createHeadings() {
    return createElement("tr", {}, ...this.#columns.map(({ heading, getKey }) => {
      const cell = createElement("th", {}, getKey ? createElement("button", { value: heading }, heading) : heading);
      if (heading === this.#order.heading) cell.ariaSort = this.#order.sign > 0 ? "ascending" : "descending";
      return cell;
    }));
  }

  #describeAbsence() {
    if (this.#isSearchResult) return "No row matches.";
    return this.#rows.length === 0 ? this.#emptyText : `None of the ${this.#rows.length} loaded rows matches.`;
  }

  /** @param {number} pageIndex */
  #showPage(pageIndex) {
    const rows = this.#selectRows();
    this.#pageIndex = Math.max(Math.min(pageIndex, Math.ceil(rows.length / this.#pageLength) - 1), 0);
    const start = this.#pageIndex * this.#pageLength;
    const shown = rows.slice(start, start + this.#pageLength)
      .map((row) => createElement("tr", {}, ...this.#columns.map(({ render }) => createElement("td", {}, render(row)))));
    this.#controls.hidden = this.#rows.length <= MAX_PLAIN_ROW_COUNT && !this.#search.value && document.activeElement !== this.#search;
    this.#range.textContent = `${Math.min(start + 1, rows.length)}–${start + shown.length} of ${rows.length}` +
      (this.#isTruncated ? ` (only the first ${this.#rows.length} are loaded)` : "");
    this.#previous.disabled = start === 0;
    this.#next.disabled = start + shown.length === rows.length;
    updateChildren(this.#body, [shown.length === 0
      ? createNote(this.#describeAbsence())
      : createElement("table", {}, createElement("thead", {}, this.#createHeadings()), createElement("tbody", {}, ...shown))]);
  }
}
