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

function formatTime(timeMillis) {
  return new Date(timeMillis).toISOString().slice(0, 19).replace("T", " ");
}

// `columns` maps each heading to a function of a row. Numbers are formatted and right-aligned.
function renderTable(id, rows, emptyText, columns) {
  const container = document.getElementById(id);
  if (rows.length === 0) {
    container.replaceChildren(createElement("p", { className: "empty" }, emptyText));
    return;
  }
  const createCell = (tag, value, content) =>
    createElement(tag, { className: typeof value === "number" ? "number" : "" }, content);
  const entries = Object.entries(columns);
  const headings = entries.map(([heading, getValue]) => createCell("th", getValue(rows[0]), heading));
  const bodyRows = rows.map((row) => createElement("tr", {}, ...entries.map(([, getValue]) => {
    const value = getValue(row);
    return createCell("td", value, typeof value === "number" ? numberFormat.format(value) : value ?? "");
  })));
  container.replaceChildren(createElement("table", {}, createElement("tr", {}, ...headings), ...bodyRows));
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
  // Built from the origin, because fetch refuses a URL that inherits credentials from the page's.
  const url = new URL(path, location.origin + location.pathname);
  const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS) });
  const body = await response.json();
  if (!response.ok) {
    throw new Error(body.message);
  }
  return body;
}

// Calls `render` repeatedly, until it returns false.
async function refreshPage(render) {
  const error = document.getElementById("error");
  try {
    const shouldRepeat = await render();
    error.hidden = true;
    if (!shouldRepeat) {
      return;
    }
  } catch (failure) {
    error.textContent = `The page is not up to date: ${failure.message}`;
    error.hidden = false;
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MILLIS, render);
}
