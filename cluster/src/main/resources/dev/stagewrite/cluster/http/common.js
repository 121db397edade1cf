"use strict";

const REFRESH_INTERVAL_MILLIS = 2000;
const REQUEST_TIMEOUT_MILLIS = 10000;
const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const numberFormat = new Intl.NumberFormat("en-US", { maximumFractionDigits: 1 });

// Strings become text nodes, so names and messages are never parsed as markup.
function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

// Relative links would otherwise inherit the token of a URL such as http://user:TOKEN@host/.
document.head.append(createElement("base", { href: location.origin + location.pathname }));

function formatTime(timeMillis) {
  return new Date(timeMillis).toISOString().slice(0, 19).replace("T", " ");
}

// Replaces only the nodes that differ, so that the user's selection and focus survive a refresh.
function updateChildren(parent, ...children) {
  children.forEach((child, index) => {
    const current = parent.childNodes[index];
    if (!current) {
      parent.append(child);
    } else if (current.nodeType === Node.ELEMENT_NODE && current.cloneNode().isEqualNode(child.cloneNode())) {
      updateChildren(current, ...child.childNodes);
    } else if (!current.isEqualNode(child)) {
      current.replaceWith(child);
    }
  });
  [...parent.childNodes].slice(children.length).forEach((node) => node.remove());
}

function setText(id, text) {
  updateChildren(document.getElementById(id), new Text(text));
}

function formatPhase(phase) {
  return phase.toLowerCase().replace("_", " ");
}

// `columns` maps each heading to a function of a row. Numbers are formatted and right-aligned.
function renderTable(id, rows, emptyText, columns) {
  const container = document.getElementById(id);
  if (rows.length === 0) {
    updateChildren(container, createElement("p", { className: "empty" }, emptyText));
    return;
  }
  const createCell = (tag, value, content) =>
    createElement(tag, { className: typeof value === "number" ? "number" : "" }, content);
  const entries = Object.entries(columns);
  const headings = entries.map(([heading, getValue]) =>
    createCell("th", rows.map((row) => getValue(row)).find((value) => value !== null), heading));
  const bodyRows = rows.map((row) => createElement("tr", {}, ...entries.map(([, getValue]) => {
    const value = getValue(row);
    return createCell("td", value, typeof value === "number" ? numberFormat.format(value) : value ?? "");
  })));
  updateChildren(container, createElement("table", {}, createElement("tr", {}, ...headings), ...bodyRows));
}

function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS(SVG_NAMESPACE, tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

function isRunning(phase) {
  return ["PLANNING", "RUNNING", "COMMITTING"].includes(phase);
}

async function fetchDocument(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS) }).catch(() => {
    throw new Error("This coordinator does not answer.");
  });
  const body = await response.json();
  if (!response.ok) {
    throw new Error(body.message);
  }
  return body;
}

// Calls `render` repeatedly. A job that has ended can still be restarted, committed or rolled back.
async function refreshPage(render) {
  const error = document.getElementById("error");
  try {
    await render();
    error.hidden = true;
  } catch (failure) {
    setText("summary", "");
    setText("error", `The page is not up to date. ${failure.message}`);
    error.hidden = false;
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MILLIS, render);
}
