// Builders of page elements. Every value becomes a text node or an attribute, so none is ever parsed as markup.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

export const getElement = (id) => document.getElementById(id);

function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export function createElement(tag, attributes, ...children) {
  return populateElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes, ...children) {
  return populateElement(document.createElementNS(SVG_NAMESPACE, tag), attributes, children);
}

/** Replace an element's children, unless they are equal already: a refresh then keeps the user's text selection. */
export function setContent(id, ...children) {
  const element = getElement(id);
  const updated = populateElement(element.cloneNode(), {}, children);
  if (!updated.isEqualNode(element)) element.replaceChildren(...updated.childNodes);
}

const lastArguments = new Map();

/** Call `render(...values)`, unless its last call had identical values. */
export function renderIfChanged(render, ...values) {
  const last = lastArguments.get(render);
  if (last?.length === values.length && last.every((value, index) => value === values[index])) return;
  lastArguments.set(render, values);
  render(...values);
}

/** Offer the names of `items` in a select element. Without a `selected` item, it shows `prompt`. */
export function setOptions(id, items, selected, prompt) {
  const options = (items ?? []).map(({ name }) => createElement("option", { value: name }, name));
  setContent(id, ...(selected ? [] : [createElement("option", { value: "", disabled: "" }, prompt)]), ...options);
  const select = Object.assign(getElement(id), { hidden: options.length === 0 });
  if (select.value !== selected?.name) select.value = selected?.name ?? "";
}

const scrollOffsets = new Map();

/** Make every panel's next content start at the top. */
export function resetScrollOffsets() {
  for (const id of scrollOffsets.keys()) getElement(id).scrollTo(0, 0);
  scrollOffsets.clear();
}

/** Set a panel's content. Its scroll offset outlasts the placeholder that separates two results. */
export function setPanel(panel, note, ...children) {
  const body = getElement(`${panel}-body`);
  if (!body.querySelector(".empty")) scrollOffsets.set(body.id, [body.scrollLeft, body.scrollTop]);
  setContent(`${panel}-note`, note);
  setContent(body.id, ...children);
  body.scrollTo(...(scrollOffsets.get(body.id) ?? [0, 0]));
}

export const LOADING_MESSAGE = "Loading…";
export const createPlaceholder = (message) => createElement("p", { class: "empty" }, message);

/** Show `message` in a panel, or a loading notice if any of `values` is undefined. */
export function setPlaceholder(panel, values, message) {
  setPanel(panel, "", createPlaceholder(values.includes(undefined) ? LOADING_MESSAGE : message));
}

export const createBadge = (text, color) => createElement("span", { class: `badge ${color}` }, text);
export const createBanner = (text, color) => createElement("p", { class: `banner ${color}` }, text);

/** Return a cell's content for `element`, with its `feeder` before it and its name in the transmission model after it. */
export function createElementLabel(element, modelName, feeder = null) {
  const createMuted = (text) => createElement("span", { class: "muted" }, text);
  return createElement("span", { class: "name" }, feeder ? createMuted(`${feeder} `) : "", element, modelName ? createMuted(` ${modelName}`) : "");
}

/**
 * Return a table of `items`. A column is `{header, getCell(item), isNumeric}`. `getColor(item)` may return a color for
 * the item's row, and `getDetail(item)` a text to show across a second row.
 */
export function createTable(columns, items, { getColor = () => null, getDetail = () => null, caption = null } = {}) {
  const createCells = (tag, getContent) => columns.map((column) => (
    createElement(tag, column.isNumeric ? { class: "numeric" } : {}, getContent(column) ?? "")
  ));
  const body = createElement("tbody", {});
  for (const item of items) {
    const attributes = getColor(item) ? { class: getColor(item) } : {};
    body.append(createElement("tr", attributes, ...createCells("td", (column) => column.getCell(item))));
    if (!getDetail(item)) continue;
    const detail = createElement("td", { class: "detail", colspan: columns.length }, getDetail(item));
    body.append(createElement("tr", attributes, detail));
  }
  const head = createElement("thead", {}, createElement("tr", {}, ...createCells("th", (column) => column.header)));
  return createElement("table", {}, caption ? createElement("caption", {}, caption) : "", head, body);
}
