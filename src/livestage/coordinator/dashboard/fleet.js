// The stages with their members, the servers without a stage, and the migrations.

import { createElement, setContent } from "./dom.js";
import { formatBytes, formatDateTime, formatDuration, formatSeconds } from "./format.js";

const QUORUM_SIZE = 2;
const MAX_ENDED_MIGRATIONS = 60;

const listRunningMigrations = (status) => status.migrations.filter((migration) => migration.ended_unix_s === null);

function getProgress({ received_bytes, remaining_bytes }) {
  return `${Math.floor((100 * received_bytes) / (received_bytes + remaining_bytes || 1))}%`;
}

export function getWorkerState(worker) {
  if (worker.is_quarantined && worker.is_live) return "quarantined";
  if (worker.role === "released") return "released";
  if (!worker.is_live) return "offline";
  return worker.is_draining ? "draining" : worker.role;
}

function describeDeadline(remainingSeconds) {
  const duration = formatDuration(Math.abs(remainingSeconds));
  return remainingSeconds > 0 ? `deadline in ${duration}` : `deadline ${duration} ago`;
}

function createWorker(worker, status, migration) {
  const state = getWorkerState(worker);
  const slow = status.slow_holder?.worker === worker.name && status.slow_holder;
  const title = [
    `${worker.name} (${state}) at ${worker.address}`,
    worker.zone && `zone ${worker.zone}`,
    worker.software_version && `version ${worker.software_version}`,
    worker.is_permanent && "never reclaimed",
    worker.is_starved && "other processes use all its CPU time",
    worker.problem,
  ].filter(Boolean).join("\n");
  const style = `--progress: ${migration ? getProgress(migration) : "0%"}`;
  return createElement("span", { class: `worker ${state}${slow || worker.is_starved || (worker.problem && worker.is_live) ? " faulty" : ""}`, "data-key": worker.name, title, style }, worker.name,
    slow && createElement("small", {}, `${formatSeconds(slow.delay_s)} late`),
    worker.is_starved && createElement("small", {}, "starved"),
    worker.drain_deadline && createElement("small", {}, describeDeadline(worker.drain_deadline - status.unix_time)),
    worker.replacement_delay_s && createElement("small", {}, `awaited for ${formatDuration(Math.ceil(worker.replacement_delay_s))} more`));
}

export function renderStages(status) {
  const workers = new Map(status.workers.map((worker) => [worker.name, worker]));
  const migrations = new Map(listRunningMigrations(status).map((migration) => [migration.learner, migration]));
  setContent("stages", ...status.stages.map((stage) => {
    const count = stage.holders.length;
    const stayingCount = stage.holders.filter((name) => !workers.get(name).is_draining).length;
    const isBlocked = count < QUORUM_SIZE || status.halt?.stages.includes(stage.stage);
    const severity = isBlocked ? "critical" : stayingCount < status.configured_holders ? "warning" : "ok";
    const title = "Live holders that are not draining, of those configured";
    const heading = createElement("h3", {}, `Stage ${stage.stage}`,
      createElement("span", { title }, `${stayingCount}/${status.configured_holders}`));
    const members = [...stage.holders, ...stage.learners, ...stage.offline];
    return createElement("div", { class: "stage", "data-severity": severity }, heading,
      ...members.map((name) => createWorker(workers.get(name), status, migrations.get(name))));
  }));
  const labels = { spare: "Spare", draining: "Draining", released: "Released", quarantined: "Quarantined", offline: "Offline" };
  setContent("unassigned", ...Object.entries(labels).map(([state, label]) => {
    const group = status.workers.filter((worker) => worker.stage === null && getWorkerState(worker) === state);
    return group.length && createElement("div", { class: "group", "data-key": state },
      createElement("h2", {}, `${label} (${group.length})`), ...group.map((worker) => createWorker(worker, status)));
  }));
}

// Ended migrations come from the events, which outlive a leader.
export function renderMigrations(status, events) {
  const running = listRunningMigrations(status).map((migration) =>
    createElement("li", { class: "running", "data-key": migration.migration_id },
      createElement("span", { title: migration.sources.join(", ") }, `Stage ${migration.stage} → ${migration.learner}`),
      createElement("span", { class: "bar", style: `--progress: ${getProgress(migration)}` }),
      createElement("span", {}, `${getProgress(migration)}, ${formatBytes(migration.remaining_bytes)} left`)));
  const ended = events.filter((event) => event.kind.startsWith("migration_")).slice(-MAX_ENDED_MIGRATIONS).reverse();
  const rows = [...running, ...ended.map((event) =>
    createElement("li", { "data-key": event.number, "data-severity": event.severity },
      createElement("time", {}, formatDateTime(event.unix_time)),
      createElement("span", { class: "marker" }),
      createElement("span", {}, event.message)))];
  setContent("migrations", ...(rows.length ? rows : [createElement("li", { class: "muted" }, "No recent migration.")]));
}
