"use strict";

const NODE = { width: 190, height: 62, columnGap: 36, rowGap: 12, textLength: 27 };
const TIMELINE = { width: 1200, labelWidth: 170, axisHeight: 18, labelHeight: 16, laneHeight: 8, tickCount: 5 };
const SLOWEST_BATCH_COUNT = 20;
const sizeFormat = new Intl.NumberFormat("en-US", { maximumSignificantDigits: 3 });

function formatSize(sizeBytes) {
  const unitIndex = Math.min(5, Math.floor(Math.log10(Math.max(1, sizeBytes)) / 3));
  return `${sizeFormat.format(sizeBytes / 1000 ** unitIndex)}\u00a0${["B", "kB", "MB", "GB", "TB", "PB"][unitIndex]}`;
}

function formatSeconds(millis) {
  return `${sizeFormat.format(millis / 1000)}\u00a0s`;
}

function formatBatchCounts(stage) {
  const total = stage.batchCount === undefined ? "?" : numberFormat.format(stage.batchCount);
  return `${numberFormat.format(stage.stagedBatchCount)}/${total}`;
}

// Consecutive indexes get distant hues.
function getStageColor(stageIndex) {
  return `hsl(${(215 + 137.5 * stageIndex) % 360} 60% 55%)`;
}

function createStageNode(stage, { x, y }) {
  const fraction = stage.status === "FINISHED" ? 1 : stage.stagedBatchCount / (stage.batchCount || 1);
  const description = stage.description.length > NODE.textLength
    ? `${stage.description.slice(0, NODE.textLength - 1)}…` : stage.description;
  return createSvgElement("g", { transform: `translate(${x},${y})` },
    createSvgElement("title", {}, stage.description),
    createSvgElement("rect", { class: `stage ${stage.status.toLowerCase()}`, width: NODE.width, height: NODE.height, rx: 4 }),
    createSvgElement("text", { x: 8, y: 18 }, `Stage ${stage.stageIndex}: ${formatBatchCounts(stage)}`),
    createSvgElement("text", { x: 8, y: 36, class: "muted" }, description),
    createSvgElement("rect", { x: 8, y: 46, width: fraction * (NODE.width - 16), height: 8, fill: getStageColor(stage.stageIndex) }));
}

// Each stage is in the column before its first consumer.
function renderGraph(stages) {
  const depths = stages.map(() => 0);
  [...stages].reverse().forEach((stage) => stage.dependencies.forEach((index) => {
    depths[index] = Math.max(depths[index], depths[stage.stageIndex] + 1);
  }));
  const rowCounts = Array(Math.max(0, ...depths) + 1).fill(0);
  const positions = depths.map((depth) => ({
    x: 1 + (rowCounts.length - 1 - depth) * (NODE.width + NODE.columnGap),
    y: 1 + rowCounts[depth]++ * (NODE.height + NODE.rowGap),
  }));
  const edges = stages.flatMap((stage) => stage.dependencies.map((index) => {
    const [source, target] = [positions[index], positions[stage.stageIndex]];
    const [startY, endY] = [source.y + NODE.height / 2, target.y + NODE.height / 2];
    const bendX = target.x - NODE.columnGap / 2;
    return createSvgElement("path",
      { class: "edge", d: `M${source.x + NODE.width},${startY} C${bendX},${startY} ${bendX},${endY} ${target.x},${endY}` });
  }));
  document.getElementById("graph").replaceChildren(createSvgElement("svg",
    { width: rowCounts.length * (NODE.width + NODE.columnGap), height: Math.max(...rowCounts) * (NODE.height + NODE.rowGap) },
    ...edges, ...stages.map((stage, index) => createStageNode(stage, positions[index]))));
}

function renderStages(stages) {
  const formatShare = (name) => ({ batchTimes }) =>
    `${Math.round(100 * batchTimes[name] / (Object.values(batchTimes).reduce((sum, millis) => sum + millis) || 1))}%`;
  const getSkew = ({ slowestBatches, measuredBatchCount, batchTimes }) =>
    (slowestBatches[0]?.durationMillis ?? 0) * measuredBatchCount / (batchTimes.computeMillis + batchTimes.uploadMillis || 1);
  const markLowerBound = (stage, value, format = (count) => count) =>
    stage.measuredBatchCount < stage.stagedBatchCount ? `at least ${format(value).toLocaleString("en-US")}` : format(value);
  renderTable("stages", stages, "The job has no plan yet.", {
    "Stage": (stage) => `${stage.stageIndex}: ${stage.description}`,
    "Batches": formatBatchCounts,
    "Time": (stage) => markLowerBound(stage, stage.durationMillis, formatSeconds),
    "Input": (stage) => markLowerBound(stage, stage.inputSizeBytes, formatSize),
    "Rows": (stage) => markLowerBound(stage, stage.rowCount),
    "Output": (stage) => markLowerBound(stage, stage.outputSizeBytes, formatSize),
    "Spill": (stage) => markLowerBound(stage, stage.spilledBytes, formatSize),
    "Retries": (stage) => stage.retryCount,
    "Lost": (stage) => stage.lostAttemptCount,
    "Repeated": (stage) => formatSeconds(stage.repeatedMillis),
    "Slowest/mean": (stage) => stage.batchCount === 1 ? 1 : getSkew(stage),
    "Fetch": formatShare("fetchMillis"),
    "Queue": formatShare("waitMillis"),
    "Compute": formatShare("computeMillis"),
    "Upload": formatShare("uploadMillis"),
  });
}

// A worker's overlapping batches are in separate lanes.
function renderTimeline(batches) {
  const endMillis = Math.max(1, ...batches.map((batch) => batch.startMillis + batch.durationMillis));
  const scale = (TIMELINE.width - TIMELINE.labelWidth) / endMillis;
  const shapes = Array.from({ length: TIMELINE.tickCount + 1 }, (_, index) => index * endMillis / TIMELINE.tickCount)
    .map((millis) => createSvgElement("text",
      { x: TIMELINE.labelWidth + millis * scale, y: 12, class: "muted", "text-anchor": "end" }, formatSeconds(millis)));
  const sorted = batches.toSorted((first, second) =>
    first.workerName.localeCompare(second.workerName) || first.startMillis - second.startMillis);
  let y = TIMELINE.axisHeight;
  for (const [workerName, workerBatches] of Map.groupBy(sorted, (batch) => batch.workerName)) {
    const laneEnds = [];
    shapes.push(createSvgElement("text", { y: y + 10 }, workerName));
    for (const batch of workerBatches) {
      const freeLane = laneEnds.findIndex((millis) => millis <= batch.startMillis);
      const lane = freeLane < 0 ? laneEnds.length : freeLane;
      laneEnds[lane] = batch.startMillis + batch.durationMillis;
      shapes.push(createSvgElement("rect", {
        x: TIMELINE.labelWidth + batch.startMillis * scale,
        y: y + lane * TIMELINE.laneHeight,
        width: Math.max(1, batch.durationMillis * scale - 1),
        height: TIMELINE.laneHeight - 1,
        fill: getStageColor(batch.stageIndex),
        opacity: batch.phase === "STAGED" ? 1 : 0.5,
      }, createSvgElement("title", {}, `Batch ${batch.batchIndex} of stage ${batch.stageIndex}: ${formatSeconds(batch.durationMillis)}`)));
    }
    y += Math.max(TIMELINE.labelHeight, (laneEnds.length + 1) * TIMELINE.laneHeight);
  }
  document.getElementById("timeline").replaceChildren(
    createSvgElement("svg", { viewBox: `0 0 ${TIMELINE.width} ${y}` }, ...shapes));
}

function renderProfile(profile) {
  const version = profile.result ? ` as version ${profile.result.version}` : "";
  setText("summary", `Job ${profile.key.jobId} of ${profile.key.table}: ${formatPhase(profile.phase)}${version}, `
    + `${formatSeconds(profile.durationMillis)} from ${formatTime(profile.submittedAtMillis)} UTC.`);
  setText("failure", profile.failure?.message ?? "");
  const refresh = profile.refresh;
  setText("refresh", refresh ? `Refresh: ${refresh.method.toLowerCase()}. ${refresh.reason}.` : "");
  setText("bottleneck", `${profile.bottleneck}.`);
  setText("sql", profile.sql || (profile.isSqlHidden ? "The read token does not show SQL." : "The job has no SQL."));
  renderGraph(profile.stages);
  renderStages(profile.stages);
  const slowestBatches = profile.stages.flatMap((stage) => stage.slowestBatches)
    .sort((first, second) => second.durationMillis - first.durationMillis);
  // An attempt can be in both lists, and a batch can have several.
  const batches = [...new Map([...profile.timeline, ...slowestBatches]
    .map((batch) => [`${batch.batchIndex} ${batch.startMillis} ${batch.workerName}`, batch])).values()];
  const stagedCount = profile.stages.reduce((sum, stage) => sum + stage.stagedBatchCount, 0);
  setText("sample", profile.timeline.length < stagedCount
    ? `The slowest batches, and a sample of ${numberFormat.format(profile.timeline.length)} of ${numberFormat.format(stagedCount)}.` : "");
  renderTimeline(batches);
  renderTable("slowest", slowestBatches.slice(0, SLOWEST_BATCH_COUNT), "No batch was measured.", {
    "Batch": (batch) => `${batch.batchIndex}`,
    "Stage": (batch) => `${batch.stageIndex}`,
    "Time": (batch) => formatSeconds(batch.durationMillis),
    "Phase": (batch) => batch.phase.toLowerCase(),
    "Worker": (batch) => batch.workerName,
    "Size": (batch) => formatSize(batch.inputSizeBytes),
    "Spill": (batch) => formatSize(batch.spilledBytes),
    "Input": (batch) => batch.input,
  });
}

document.title = `${new URLSearchParams(location.search).get("jobId")} - Stagewrite`;

refreshPage(async () => {
  const profile = await fetchDocument(`job.json${location.search}`);
  renderProfile(profile);
});
