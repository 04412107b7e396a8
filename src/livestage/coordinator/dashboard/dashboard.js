// Polls the API and redraws the page. Text from the cluster only ever becomes text nodes.

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
const HISTORY_LENGTH = 240;
const MAX_LIST_LENGTH = 60;
const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

let commits = [];
let backlogSamples = [];
let jobId = null;
let lastUpdateTime = null;

const getElement = (id) => document.getElementById(id);
const formatNumber = (value) => Number(value.toPrecision(3)).toString();
const formatSeconds = (value) => (value < 1 ? `${Math.round(value * 1000)} ms` : `${formatNumber(value)} s`);
const formatBytes = (value) => (value < 1e9 ? `${formatNumber(value / 1e6)} MB` : `${formatNumber(value / 1e9)} GB`);
const formatTime = (unixSeconds) => new Date(unixSeconds * 1000).toLocaleTimeString("en-GB");

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

// An unchanged text keeps the user's selection, so that a traceback can be copied.
function setText(id, text) {
  const element = getElement(id);
  element.hidden = !text;
  if (element.textContent !== (text ?? "")) element.textContent = text;
}

// The advice quotes commands in backticks.
function setAdvice(advice) {
  const parts = (advice ?? "").split("`");
  const element = getElement("advice");
  element.hidden = !advice;
  if (element.textContent === parts.join("")) return;
  element.replaceChildren(...parts.map((part, index) => (index % 2 ? createElement("code", "", part) : part)));
}

async function fetchJson(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  const body = await response.json();
  if (response.ok) return body;
  const hint = body.leader_api_address ? ` at https://${body.leader_api_address}/` : "";
  throw new Error(body.message + hint);
}

async function updateHistory(status) {
  if (status.job_id !== jobId) [jobId, commits, backlogSamples] = [status.job_id, [], []];
  backlogSamples = [...backlogSamples, [Date.now() / 1000, status.tail - status.head]].slice(-HISTORY_LENGTH);
  const nextStep = (commits.at(-1)?.step ?? 0) + 1;
  if (nextStep > status.head) return;
  const log = await fetchJson("v1/log");
  const firstStep = Math.max(nextStep, log.first_step, status.head - HISTORY_LENGTH + 1);
  const newCommits = await fetchJson(`v1/commits?first_step=${firstStep}`);
  commits = [...(firstStep === nextStep ? commits : []), ...newCommits].slice(-HISTORY_LENGTH);
}

function drawChart(id, points, { formatX, formatY, minimum = Infinity, maximum = -Infinity }) {
  if (points.length < 2) return getElement(id).replaceChildren();
  const values = points.map(([, y]) => y);
  const [low, high] = [Math.min(minimum, ...values), Math.max(maximum, ...values)];
  const [first, last] = [points[0][0], points.at(-1)[0]];
  const coordinates = points
    .map(([x, y]) => `${(x - first) / (last - first || 1)},${1 - (y - low) / (high - low || 1)}`)
    .join(" ");
  const svg = document.createElementNS(SVG_NAMESPACE, "svg");
  svg.setAttribute("viewBox", "0 0 1 1");
  svg.setAttribute("preserveAspectRatio", "none");
  for (const [tag, shape] of [["polygon", `0,1 ${coordinates} 1,1`], ["polyline", coordinates]]) {
    svg.appendChild(document.createElementNS(SVG_NAMESPACE, tag)).setAttribute("points", shape);
  }
  const createAxis = (name, labels) => createElement("div", name, ...labels.map((text) => createElement("span", "", text)));
  getElement(id).replaceChildren(
    createAxis("axis-y", [high, low].map(formatY)), svg, createAxis("axis-x", [first, last].map(formatX)));
}

function renderHealth(status) {
  document.title = `${status.state} · ${status.job_name} · livestage`;
  setText("job-name", status.job_name);
  setText("coordinators",
    `Leader ${status.leader} · term ${status.term} · live coordinators: ${status.live_coordinators.length}`);
  const isBlocked = ["halted", "degraded"].includes(status.state);
  getElement("health").dataset.level = isBlocked ? "bad" : status.state === "running" && !status.advice ? "good" : "";
  setText("state", status.state);
  setText("summary", status.summary);
  setAdvice(status.advice);
  const halt = status.halt;
  const holders = halt?.last_holders.length ? ` Last holders: ${halt.last_holders.join(", ")}.` : "";
  setText("halt", halt && `Reason: ${halt.reason}.${holders}`);
  setText("halt-detail", halt?.reason === "model_error" ? halt.detail : null);
}

function renderFigures(status) {
  setText("head", status.head.toLocaleString("en"));
  setText("step-time", status.step_time_s === null ? "–" : formatSeconds(status.step_time_s));
  setText("loss", status.loss === null ? "–" : status.loss.toPrecision(4));
  const backlog = status.tail - status.head;
  setText("backlog", `${backlog} ${backlog === 1 ? "batch" : "batches"}`);
  const counts = {
    "Live workers": `${status.workers.filter((worker) => worker.is_live).length} of ${status.workers.length}`,
    "Learning-rate scale": `×${status.learning_rate_scale}`,
    "Non-finite steps": status.non_finite_step_count,
    "Delay for a drain": status.throttle_s ? formatSeconds(status.throttle_s) : "none",
  };
  getElement("counts").replaceChildren(...Object.entries(counts).flatMap(
    ([name, value]) => [createElement("dt", "", name), createElement("dd", "", value)]));

  const formatStep = (step) => `step ${step}`;
  const intervals = commits.slice(1).map(
    (commit, index) => [commit.step, Math.max(0, commit.committed_unix_s - commits[index].committed_unix_s)]);
  drawChart("step-time-chart", intervals, { formatX: formatStep, formatY: formatSeconds, minimum: 0 });
  const losses = commits.filter((commit) => commit.loss !== null).map((commit) => [commit.step, commit.loss]);
  drawChart("loss-chart", losses, { formatX: formatStep, formatY: formatNumber });
  drawChart("backlog-chart", backlogSamples, { formatX: formatTime, formatY: String, minimum: 0, maximum: 4 });
}

function getProgress(migration) {
  const totalBytes = migration.received_bytes + migration.remaining_bytes;
  return `${migration.is_completed ? 100 : Math.floor((100 * migration.received_bytes) / (totalBytes || 1))}%`;
}

function getCondition(worker) {
  if (worker.role === "released") return "released";
  if (!worker.is_live) return "offline";
  if (worker.is_quarantined) return "quarantined";
  return worker.is_draining ? "draining" : worker.role;
}

function createWorker(worker, migration) {
  const condition = getCondition(worker);
  const element = createElement("span", `worker ${condition}`, worker.name);
  element.style.setProperty("--progress", migration ? getProgress(migration) : "0%");
  element.title = [
    `${worker.name} (${condition}) at ${worker.address}`,
    worker.zone && `zone ${worker.zone}`,
    worker.is_permanent && "never reclaimed",
    worker.stage !== null && `durable version ${worker.durable_version}`,
    worker.problem,
  ].filter(Boolean).join("\n");
  return element;
}

function renderStages(status) {
  const workers = new Map(status.workers.map((worker) => [worker.name, worker]));
  const running = new Map(status.migrations.filter((m) => m.ended_unix_s === null).map((m) => [m.learner, m]));
  getElement("stages").replaceChildren(...status.stages.map((stage) => {
    const count = stage.holders.length;
    const isBlocked = count < 2 || status.halt?.stages.includes(stage.stage);
    const level = isBlocked ? "blocked" : count < status.holders_per_stage ? "reduced" : "";
    const heading = createElement("h3", "", `Stage ${stage.stage}`,
      createElement("span", "", `${count}/${status.holders_per_stage}`));
    const members = [...stage.holders, ...stage.learners, ...stage.offline];
    return createElement("div", `stage ${level}`, heading,
      ...members.map((name) => createWorker(workers.get(name), running.get(name))));
  }));
  getElement("unassigned").replaceChildren(...[["Spare", "spare"], ["Released", "released"]].flatMap(([label, role]) => {
    const group = status.workers.filter((worker) => worker.role === role);
    if (!group.length) return [];
    return [createElement("span", "muted", `${label} (${group.length})`),
      ...group.slice(0, MAX_LIST_LENGTH).map((worker) => createWorker(worker)),
      group.length > MAX_LIST_LENGTH ? `and ${group.length - MAX_LIST_LENGTH} more` : ""];
  }));
}

function renderList(id, rows, emptyText) {
  const items = rows.slice(0, MAX_LIST_LENGTH).map((cells) => createElement("li", "", ...cells));
  getElement(id).replaceChildren(...(items.length ? items : [createElement("li", "muted", emptyText)]));
}

function describeMigration(migration) {
  const isRunning = migration.ended_unix_s === null;
  const outcome = isRunning ? "running" : migration.is_completed ? "completed" : "abandoned";
  const bar = createElement("span", `bar ${outcome}`);
  bar.style.setProperty("--progress", getProgress(migration));
  const route = createElement("span", "", `Stage ${migration.stage} → ${migration.learner}`);
  route.title = migration.sources.length ? `from ${migration.sources.join(", ")}` : "";
  const detail = isRunning
    ? `${getProgress(migration)}, ${formatBytes(migration.remaining_bytes)} left`
    : migration.is_completed
      ? `${formatBytes(migration.received_bytes)} in ${formatSeconds(migration.ended_unix_s - migration.started_unix_s)}`
      : "abandoned";
  return [route, bar, createElement("span", isRunning ? "" : "muted", detail)];
}

function renderLists(status) {
  const getOrder = (migration) => migration.ended_unix_s ?? Number.MAX_VALUE;
  const migrations = [...status.migrations].sort((a, b) => getOrder(b) - getOrder(a));
  renderList("migrations", migrations.map(describeMigration), "No migration yet.");
  const getProblem = (worker) =>
    worker.problem ?? (!worker.is_live && worker.stage !== null ? `offline, a member of stage ${worker.stage}` : null);
  const problems = status.workers.filter(getProblem).map(
    (worker) => [createElement("span", "problem", worker.name), createElement("span", "", getProblem(worker))]);
  const incidents = [...status.incidents].reverse().map(
    (incident) => [createElement("span", "muted", formatTime(incident.unix_s)), createElement("span", "", incident.message)]);
  renderList("incidents", [...problems, ...incidents], "Nothing to report.");
}

async function refreshPage() {
  let problem = null;
  try {
    const status = await fetchJson("v1/status");
    // The status matters most, so an unreadable log only leaves the charts as they were.
    await updateHistory(status).catch(console.warn);
    for (const render of [renderHealth, renderFigures, renderStages, renderLists]) render(status);
    lastUpdateTime = Date.now() / 1000;
  } catch (error) {
    const since = lastUpdateTime === null ? "" : ` since ${formatTime(lastUpdateTime)}`;
    problem = `No status${since}: ${error.message}`;
    document.title = "no status · livestage";
  }
  setText("connection", problem);
  document.querySelector("main").classList.toggle("stale", problem !== null);
  setTimeout(refreshPage, POLL_INTERVAL_MS);
}

refreshPage();
