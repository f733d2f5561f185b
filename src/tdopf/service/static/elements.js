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

export function setBanner(id, message) {
  getElement(id).hidden = !message;
  setContent(id, message ?? "");
}

/** Offer `names` in a select element, and return the selected one: `preferredName` if it is offered, else the first. */
export function setOptions(id, names, preferredName) {
  const selectedName = names.includes(preferredName) ? preferredName : names[0];
  setContent(id, ...names.map((name) => new Option(name, name)));
  Object.assign(getElement(id), { hidden: names.length === 0, value: selectedName });
  return selectedName;
}

export const createBadge = (text, color) => createElement("span", { class: `badge ${color}` }, text);
export const createPlaceholder = (text) => createElement("p", { class: "empty" }, text);

export function createRow(cells, tag = "td") {
  return createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell ?? "")));
}

export function createTable(headers, rows) {
  const head = createElement("thead", {}, createRow(headers, "th"));
  return createElement("table", {}, head, createElement("tbody", {}, ...rows));
}
