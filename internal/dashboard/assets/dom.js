// DOM construction. A string always becomes a text node, never markup.

/** @typedef {Node | string} Content */
/** @typedef {"success" | "warning" | "error" | "info" | "muted"} Color */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag @param {Record<string, string>} attributes @param {Content[]} children
 */
export function createElement(tag, attributes = {}, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

/**
 * Replaces only the nodes that differ, so that focus, selection and scrolling survive a poll.
 * @param {Node} parent @param {Node[]} children
 */
export function updateChildren(parent, children) {
  const current = [...parent.childNodes];
  current.slice(children.length).forEach((node) => node.remove());
  children.forEach((child, index) => {
    if (index >= current.length) parent.appendChild(child);
    else if (current[index].isEqualNode(child)) return;
    else if (current[index].cloneNode().isEqualNode(child.cloneNode())) updateChildren(current[index], [...child.childNodes]);
    else current[index].replaceWith(child);
  });
}

/** @param {string[]} segments */
export const buildPageURL = (...segments) => `#/${segments.map(encodeURIComponent).join("/")}`;

/** @param {string} name */
export const createSpacecraftLink = (name) => createElement("a", { href: buildPageURL("spacecraft", name) }, name);

/** @param {{spacecraft: string, contact_id: string, station: string, start?: string}} contact @param {Content[]} children */
export const createPassLink = (contact, ...children) =>
  createElement("a", { href: buildPageURL("passes", contact.spacecraft, contact.contact_id, contact.station, contact.start ?? "") }, ...children);

/** @param {string} text @param {Color} color */
export const createBadge = (text, color) => createElement("span", { class: `badge ${color}` }, text);

/** @param {string} text */
export const createNote = (text) => createElement("p", { class: "note" }, text);

export const createUnknownNote = () => createElement("p", { class: "note warning" }, "Unknown: the request failed. The banner has the cause.");

/** @param {Partial<Record<Color, string>>} labels */
export const createLegend = (labels) => Object.entries(labels).map(([color, label]) => createElement("span", { class: `legend ${color}` }, label));

/** @param {string} label @param {string} value @param {string} detail */
export const createTile = (label, value, detail) => createElement("div", { class: "tile" }, label, createElement("strong", {}, value), detail);

/** @param {string} title @param {5 | 6 | 7 | 12} columnCount @param {Node} body @param {Content[]} controls */
export const createPanel = (title, columnCount, body, ...controls) =>
  createElement("section", { class: `panel columns-${columnCount}`, "aria-label": title },
    createElement("div", { class: "panel-title" }, createElement("h2", {}, title), ...controls), body);
