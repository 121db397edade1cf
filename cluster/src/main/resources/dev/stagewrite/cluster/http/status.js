"use strict";

const REFRESH_INTERVAL_MILLIS = 2000;
const REQUEST_TIMEOUT_MILLIS = 10000;
const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const numberFormat = new Intl.NumberFormat("en-US", { maximumFractionDigits: 1 });
const selectedTable = new URLSearchParams(location.search).get("table");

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

function describeOutcome({ progress, schedule }) {
  if (progress.failure) {
    return createElement("span", { className: "failure" }, progress.failure.message);
  }
  if (progress.result) {
    return `version ${progress.result.version}`;
  }
  return schedule.missingBatches && `missing ${schedule.missingBatches}`;
}

function renderJobs(jobs) {
  renderTable("jobs", jobs, "No jobs.", {
    "Job": (job) => job.progress.key.jobId,
    "Table": ({ progress: { key } }) =>
      createElement("a", { href: `?${new URLSearchParams({ table: key.table })}` }, key.table),
    "Phase": (job) => job.progress.phase.toLowerCase(),
    "Batches": ({ progress }) => createElement("span", { className: "number" },
      createElement("progress", { max: Math.max(1, progress.batchCount), value: progress.stagedBatchCount }),
      `${numberFormat.format(progress.stagedBatchCount)} of ${numberFormat.format(progress.batchCount)}`),
    "Rows": (job) => job.progress.rowCount,
    "MB": (job) => job.progress.sizeBytes / 1e6,
    "Replays": (job) => job.progress.replayCount,
    "Seconds": (job) => job.elapsedMillis / 1000,
    "Details": describeOutcome,
  });
  const stragglers = jobs.flatMap((job) =>
    job.schedule.stragglers.map((straggler) => ({ ...straggler, jobId: job.progress.key.jobId })));
  renderTable("stragglers", stragglers, "No stragglers.", {
    "Job": (straggler) => straggler.jobId,
    "Worker": (straggler) => straggler.workerName,
    "Batch": (straggler) => straggler.batchIndex,
    "Seconds": (straggler) => straggler.elapsedMillis / 1000,
  });
}

function createChart(samples, unit, getTotal) {
  const rates = samples.slice(1).map((sample, index) =>
    1000 * (getTotal(sample) - getTotal(samples[index])) / Math.max(1, sample.timeMillis - samples[index].timeMillis));
  const peakRate = Math.max(0, ...rates);
  const line = document.createElementNS(SVG_NAMESPACE, "polyline");
  line.setAttribute("points", rates.map((rate, index) => `${index},${99 - 96 * rate / (peakRate || 1)}`).join(" "));
  const chart = document.createElementNS(SVG_NAMESPACE, "svg");
  chart.setAttribute("viewBox", `0 0 ${Math.max(1, rates.length - 1)} 100`);
  chart.setAttribute("preserveAspectRatio", "none");
  chart.append(line);
  const caption = `${unit}: ${numberFormat.format(rates.at(-1) ?? 0)} now, ${numberFormat.format(peakRate)} at peak`;
  const axis = createElement("div", { className: "axis" },
    createElement("span", {}, `${rates.length} s ago`), createElement("span", {}, "now"));
  return createElement("figure", {}, createElement("figcaption", {}, caption), chart, axis);
}

function renderStatus(status) {
  const slotCount = status.workers.reduce((sum, worker) => sum + worker.slotCount, 0);
  document.getElementById("summary").textContent = status.role === "active"
    ? `${status.name} is active in epoch ${status.epoch}. Workers: ${status.workers.length}. Slots: ${slotCount}.`
    : `${status.name} is a standby. Jobs and workers are on the active coordinator: ${status.activeName ?? "unknown"}.`;
  renderJobs([...status.jobs].reverse());
  document.getElementById("throughput").replaceChildren(
    createChart(status.throughput, "Batches/s", (sample) => sample.batchCount),
    createChart(status.throughput, "Rows/s", (sample) => sample.rowCount),
    createChart(status.throughput, "Output MB/s", (sample) => sample.sizeBytes / 1e6));
  const isActive = (worker) => worker.state === "active";
  const workers = [...status.workers].sort((first, second) =>
    isActive(first) - isActive(second) || first.name.localeCompare(second.name, "en", { numeric: true }));
  renderTable("workers", workers, "No workers.", {
    "Worker": (worker) => worker.name,
    "State": (worker) => worker.state,
    "Slots": (worker) => worker.slotCount,
    "Attempts held": (worker) => worker.attemptCount,
    "Batches staged": (worker) => worker.stagedBatchCount,
    "Failures": (worker) => worker.failureCount,
  });
}

async function renderHistory(tables) {
  const list = document.getElementById("tables");
  if ([...list.options].map((option) => option.value).join() !== tables.join()) {
    list.replaceChildren(...tables.map((value) => createElement("option", { value })));
  }
  const table = selectedTable || tables[0];
  const input = document.getElementById("table");
  input.defaultValue = table ?? "";
  const versions = table ? (await fetchDocument(`history.json?${new URLSearchParams({ table })}`)).versions : [];
  renderTable("history", versions, "No versions.", {
    "Version": (version) => `${version.version}${version.isCurrent ? " (current)" : ""}`,
    "Job": (version) => version.jobId,
    "Committed (UTC)": (version) => formatTime(version.timeMillis),
    "Operation": (version) => version.operation,
    "Rows": (version) => version.rowCount && Number(version.rowCount),
    "Files": (version) => version.fileCount && Number(version.fileCount),
  });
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

async function refreshPage() {
  const error = document.getElementById("error");
  try {
    const status = await fetchDocument("status.json");
    renderStatus(status);
    await renderHistory([...new Set(status.jobs.map((job) => job.progress.key.table).reverse())]);
    error.hidden = true;
  } catch (failure) {
    error.textContent = `The page is not up to date: ${failure.message}`;
    error.hidden = false;
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MILLIS);
}

refreshPage();
