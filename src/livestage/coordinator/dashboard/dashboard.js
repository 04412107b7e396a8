// Polls the API, and shows the job's health and figures. The coordinator decides what is healthy.

import { renderCharts } from "./charts.js";
import { createElement, createMessage, getElement, setContent } from "./dom.js";
import { renderEvents } from "./events.js";
import { getWorkerState, renderMigrations, renderStages } from "./fleet.js";
import { formatCount, formatDateTime, formatDuration, formatInteger, formatNumber, formatSeconds } from "./format.js";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 6000;
const EVENTS_PER_REQUEST = 500;

const curveOptions = getElement("curve-options").elements;
let status = null;
let statusReceiveTime = null;
let events = [];
let validations = [];
let hasOlderEvents = false;

async function fetchJson(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) }).catch(() => {
    throw new Error("This page's server does not answer. Check that `livestage dashboard` still runs.", { cause: "server" });
  });
  const body = await response.json();
  if (response.ok) return body;
  const advice = body.leader_api_address
    ? `Open the leader's page at https://${body.leader_api_address}/.`
    : "Start the coordinators that do not answer, and follow the advice of those that do.";
  throw new Error(body.code === "forbidden" ? body.message : `${advice}\nCause: ${body.message}`);
}

function renderHealth() {
  const hasProblem = status.state === "running" && ["warning", "critical"].includes(status.severity);
  const isIdle = status.is_idle && (!hasProblem || status.conditions[0].kind === "feed_idle");
  const isSlow = ["slow_holder", "worker_starved"].includes(status.conditions[0]?.kind);
  const halt = status.halt;
  const isLoading = halt?.stages.length > 0 && halt.loading_stages.length === halt.stages.length;
  const label = isIdle ? "idle" : isLoading ? "loading" : hasProblem ? status.severity : isSlow ? "slow" : status.state;
  const headline = { message: status.summary, advice: status.advice };
  const healthyMemberCount = status.store_members.filter((member) => member.state === "healthy").length;
  document.title = `${label} · ${status.job_name} · livestage`;
  setContent("job-name", status.job_name);
  setContent("coordinators", [
    `Leader ${status.leader}`,
    `coordinators ${status.live_coordinators.length}/${status.coordinators.length}`,
    status.store_members.length && `etcd ${healthyMemberCount}/${status.store_members.length}`,
  ].filter(Boolean).join(" · "));
  getElement("health").dataset.severity = isIdle && !hasProblem ? "notice" : status.severity;
  setContent("state", label);
  setContent("summary", headline.message);
  setContent("advice", ...createMessage(headline.advice));
  setContent("halt", !isLoading && halt?.last_holders.length && `Last holders: ${halt.last_holders.join(", ")}.`);
  setContent("halt-detail", halt?.reason === "model_error" && halt.detail);
  setContent("conditions", ...status.conditions.filter(({ message }) => message !== headline.message).map(
    ({ severity, message, advice }) => createElement("li", { "data-severity": severity },
      createElement("span", { class: "marker", title: severity }),
      createElement("span", {}, `${message} `, createElement("span", { class: "muted" }, ...createMessage(advice))))));
}

function renderFigures() {
  const live = status.workers.filter((worker) => worker.is_live);
  const states = Map.groupBy(live, getWorkerState);
  const versions = Map.groupBy([...status.coordinators, ...live].filter((node) => node.software_version), (node) => node.software_version);
  setContent("head", formatInteger(status.head));
  setContent("step-time", status.step_time_s === null ? "–" : formatSeconds(status.step_time_s));
  setContent("throttle", status.throttle_s ? `delayed ${formatSeconds(status.throttle_s)} for a drain` : "recent median");
  setContent("rate", `${formatNumber(status.rows_per_s)} rows/s, workers ${Math.round(100 * status.busy_share)}% busy`);
  const [holder, link] = [status.slowest_stage, status.slowest_link];
  const isLinkSlower = link && link.duration_s > (holder?.duration_s ?? 0) / status.stages.length;
  setContent("bottleneck", [holder && `slowest: ${status.slow_holder?.worker ?? holder.workers[0]}`, isLinkSlower && `link ${link.workers.join(" to ")}`].filter(Boolean).join(", "));
  setContent("backlog", formatCount(status.tail - status.head, "batch", "batches"));
  setContent("backlog-limit", `of at most ${formatInteger(status.backlog_limit)}; ${Math.floor(100 * status.backlog_byte_share)}% of the byte limit`);
  setContent("live-workers", `${live.length} of ${status.workers.length}`);
  setContent("roles", [...states].sort((a, b) => b[1].length - a[1].length).map(([state, { length }]) =>
    formatCount(length, state, ["holder", "learner", "spare"].includes(state) ? undefined : state)).join(", "));
  setContent("versions", [...versions].map(([version, { length }]) => `version ${version} on ${formatCount(length, "node")}`).join(", "));
  setContent("loss", status.loss === null ? "–" : status.loss.toPrecision(4));
  setContent("training-notes", [
    "Line: moving average. Shade: single steps.",
    status.learning_rate_scale !== 1 && `Learning rate ×${status.learning_rate_scale}.`,
    status.non_finite_step_count && `${formatCount(status.non_finite_step_count, "non-finite step")}.`,
    status.spike_count
      && `${formatCount(status.spike_count, "spike")} in loss or gradient norm, the last at step ${formatInteger(status.last_spike_step)}.`,
  ].filter(Boolean).join(" "));
}

function renderRevision() {
  const [restoredStep, rollbackStep] = status.rollbacks.at(-1)?.map(formatInteger) ?? [];
  setContent("pending-rollback", status.pending_rollback_version !== null
    && `Rolling back: the holders load step ${formatInteger(status.pending_rollback_version)}.`);
  setContent("revision", [
    status.revision && `Revision ${status.revision} applies from step ${formatInteger(status.revision_step)}.`,
    status.is_earlier_revision_needed && "Holders still need the earlier code.",
    rollbackStep && `The last rollback restored step ${restoredStep} as step ${rollbackStep}.`,
  ].filter(Boolean).join(" "));
}

// The age uses the coordinator's clock, and keeps growing while no status arrives.
function renderCommitAge() {
  const unixTime = status.unix_time + (Date.now() - statusReceiveTime) / 1000;
  const commitTime = status.last_commit_time;
  setContent("commit-age", commitTime === null ? "no commit yet" : `last commit ${formatDuration(unixTime - commitTime)} ago`);
}

async function refreshStatus() {
  let lines = [];
  try {
    const received = await fetchJson("v1/status");
    // A new leader may have a rebuilt store, whose events are numbered anew.
    if (received.job_id !== status?.job_id || received.term !== status.term) [events, validations] = [[], []];
    [status, statusReceiveTime] = [received, Date.now()];
    renderHealth();
    renderFigures();
    renderRevision();
    renderStages(status);
  } catch (error) {
    lines = [`No status${status ? ` since ${formatDateTime(status.unix_time)}` : ""}`, ...error.message.split("\n")];
    document.title = "no status · livestage";
    setContent("coordinators", error.cause === "server" ? "No connection" : "No leader answers");
  }
  if (status) renderCommitAge();
  setContent("connection", ...lines.map((line) => createElement("p", {}, ...createMessage(line))));
  document.querySelector("main").classList.toggle("stale", lines.length > 0);
}

function renderHistory() {
  renderEvents(events, getElement("event-filter").value);
  getElement("older-events").hidden = !hasOlderEvents;
  if (status) renderMigrations(status, events);
}

async function refreshEvents() {
  const known = events;
  const received = await fetchJson(`v1/events?after=${known.at(-1)?.number ?? 0}&limit=${EVENTS_PER_REQUEST}`);
  if (events !== known) return;
  const isFull = received.length === EVENTS_PER_REQUEST;
  events = isFull ? received : [...known, ...received];
  hasOlderEvents = isFull || (hasOlderEvents && known.length > 0);
  renderHistory();
}

async function loadOlderEvents() {
  const before = events[0].number;
  const received = await fetchJson(`v1/events?before=${before}&limit=${EVENTS_PER_REQUEST}`);
  if (events[0]?.number !== before) return;
  [events, hasOlderEvents] = [[...received, ...events], received.length === EVENTS_PER_REQUEST];
  renderHistory();
}

async function refreshValidations() {
  const known = validations;
  const path = `v1/validations?after=${known.at(-1)?.number ?? 0}&limit=${EVENTS_PER_REQUEST}`;
  const pages = [await fetchJson(path)];
  while (pages[0].length === EVENTS_PER_REQUEST) pages.unshift(await fetchJson(`${path}&before=${pages[0][0].number}`));
  if (validations === known) validations = known.concat(...pages);
}

async function refreshCurve() {
  const range = curveOptions.range.value;
  const firstStep = (status?.head ?? 0) - Number(range) + 1;
  const curve = await fetchJson(`v1/curve?first_step=${Math.max(1, firstStep)}`);
  const gapS = status?.last_commit_time && curve.at(-1)?.step + curve.at(-1)?.step_count > status.head
    ? status.unix_time - status.last_commit_time : 0;
  if (range === curveOptions.range.value) renderCharts(curve, curveOptions.logarithmic.checked, validations, firstStep, gapS);
  setContent("curve-start", range === "Infinity" && curve[0]?.step > 1
    && `The curve starts at step ${formatInteger(curve[0].step)}, because earlier steps were trimmed from the log.`);
}

// Each part polls by itself, so that a slow read of the log never delays the status.
async function startPolling(refresh) {
  await refresh().catch(console.warn);
  setTimeout(startPolling, POLL_INTERVAL_MS, refresh);
}

for (const id of ["curve-options", "metric-name"]) {
  getElement(id).addEventListener("change", () => refreshCurve().catch(console.warn));
}
getElement("older-events").addEventListener("click", () => loadOlderEvents().catch(console.warn));
getElement("event-filter").addEventListener("input", renderHistory);
await startPolling(refreshStatus);
[refreshEvents, refreshValidations, refreshCurve].forEach(startPolling);
