"use strict";

const selectedTable = new URLSearchParams(location.search).get("table");

function describeOutcome({ progress, schedule }) {
  if (progress.failure) {
    return createElement("span", { className: "failure" }, progress.failure.message);
  }
  if (progress.result) {
    return `version ${progress.result.version}`;
  }
  return [schedule.missingBatches && `missing ${schedule.missingBatches}`, ...progress.warnings].join(". ");
}

function renderJobs(jobs, emptyText) {
  renderTable("jobs", jobs, emptyText, {
    "Job": ({ progress: { key } }) => createElement("a", { href: `job?${new URLSearchParams(key)}` }, key.jobId),
    "Table": ({ progress: { key } }) =>
      createElement("a", { href: `?${new URLSearchParams({ table: key.table })}` }, key.table),
    "Phase": (job) => formatPhase(job.progress.phase),
    "Submitted (UTC)": (job) => formatTime(job.submittedAtMillis),
    "Batches": ({ progress }) => createElement("span", { className: "number" },
      createElement("progress", { max: Math.max(1, progress.batchCount), value: progress.stagedBatchCount }),
      `${numberFormat.format(progress.stagedBatchCount)} of ${numberFormat.format(progress.batchCount)}`),
    // After a failover, a count that is not known is 0.
    "Rows": ({ progress }) => progress.result ? progress.rowCount : progress.rowCount || null,
    "MB": ({ progress }) => progress.result ? progress.sizeBytes / 1e6 : progress.sizeBytes / 1e6 || null,
    "Replays": ({ progress }) => progress.replayCount || null,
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
  const points = rates.map((rate, index) => `${index},${99 - 96 * rate / (peakRate || 1)}`).join(" ");
  const chart = createSvgElement("svg",
    { viewBox: `0 0 ${Math.max(1, rates.length - 1)} 100`, preserveAspectRatio: "none" },
    createSvgElement("polyline", { points }));
  const caption = `${unit}: ${numberFormat.format(rates.at(-1) ?? 0)} now, ${numberFormat.format(peakRate)} at peak`;
  const axis = createElement("div", { className: "axis" },
    createElement("span", {}, `${rates.length} s ago`), createElement("span", {}, "now"));
  return createElement("figure", {}, createElement("figcaption", {}, caption), chart, axis);
}

function renderStatus(status, standbyName) {
  const slotCount = status.workers.reduce((sum, worker) => sum + worker.slotCount, 0);
  const prefix = standbyName ? `${standbyName} is a standby. ` : "";
  setText("summary", prefix + (status.role === "active"
    ? `${status.name} is active in epoch ${status.epoch}. Workers: ${status.workers.length}. Slots: ${slotCount}.`
    : `${status.name} is ${status.role}, and the active coordinator is unknown.`));
  renderJobs([...status.jobs].reverse()
    .sort((first, second) => isRunning(second.progress.phase) - isRunning(first.progress.phase)),
    status.role === "active" ? "No jobs." : "Only the active coordinator lists the jobs.");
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
  // A table that cannot be read does not make the rest of the page outdated.
  const { versions = [], message } = table
    ? await fetchDocument(`history.json?${new URLSearchParams({ table })}`).catch((failure) => failure) : {};
  renderTable("history", versions, message ?? "No versions.", {
    "Version": (version) => `${version.version}${version.isCurrent ? " (current)" : ""}`,
    "Job": (version) => version.jobId,
    "User": (version) => version.user ?? "",
    "Committed (UTC)": (version) => formatTime(version.timeMillis),
    "Operation": (version) => version.operation,
    "Rows": (version) => version.rowCount && Number(version.rowCount),
    "Files": (version) => version.fileCount && Number(version.fileCount),
  });
}

if (selectedTable) {
  document.querySelector("main").prepend(document.getElementById("table-history"));
}

refreshPage(async () => {
  const own = await fetchDocument("status.json");
  const isStandby = own.role === "standby";
  const status = isStandby ? await fetchDocument("active-status.json") : own;
  renderStatus(status, isStandby && own.name);
  await renderHistory([...new Set(status.jobs.map((job) => job.progress.key.table).reverse())]);
});
