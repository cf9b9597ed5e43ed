// Polls the node for an overview of the cluster and a diagnosis of its slowest requests, and draws them.

import { drawKeyspace, drawLatency } from "./charts.js";
import { badge, bytes, count, duration, element, fill, millis, table, time, toMillis } from "./dom.js";

const REFRESH_MILLIS = 2000;
const DIAGNOSIS_MILLIS = 5000;
const STANDBY_BEHIND_SECONDS = 120;
const NEVER = "9223372036854775807";
const ADMINS_ONLY = "Shown to admins only.";

const sum = (rows, value) => rows.reduce((total, row) => total + value(row), 0);
const isUnfinished = (job) => job.state === "running" || job.state === "paused";

function setHealth(kind, text, warnings) {
  document.getElementById("health").className = `badge ${kind}`;
  fill("health", text);
  fill("warnings", ...warnings.map((warning) => element("p", "", warning)));
}

function drawHealth(status) {
  const down = status.nodes.filter((node) => !node.live).length;
  const { name: role = "serving", note, lag_seconds: lag } = status.role ?? {};
  const warnings = [
    (role === "restoring" || role === "rejoining") && note,
    role === "standby" && lag == null && "The standby holds no state to promote yet.",
    lag > STANDBY_BEHIND_SECONDS && `The standby is ${duration(lag)} behind. Unless backups are that rare, look at its source.`,
    status.unavailable_ranges && `Ranges without a live majority: ${count(status.unavailable_ranges)}`,
    status.under_replicated_ranges && `Under-replicated ranges: ${count(status.under_replicated_ranges)}`,
    down && `Nodes down: ${count(down)}`,
    ...status.warnings,
  ].filter(Boolean);
  const shown = [
    role !== "serving" && `${role}, serves no keys`,
    lag != null && `${duration(lag)} behind`,
    warnings.length && "needs attention",
  ].filter(Boolean);
  setHealth(warnings.length ? "bad" : "good", shown.join(", ") || "healthy", warnings);
  fill("cluster", `cluster ${status.cluster_id}`);
}

function drawSummary({ status, keyspace }) {
  const live = status.nodes.filter((node) => node.live);
  const figures = {
    "Live nodes": `${live.length} of ${status.nodes.length}`,
    Ranges: count(status.ranges),
    Data: bytes(sum(keyspace, (cell) => cell.bytes)),
    "Requests/s": count(sum(live, (node) => node.requests_per_second)),
    "Write p99, slowest node": millis(Math.max(0, ...live.map((node) => node.write_p99_micros))),
    "Exports queued": count(sum(live, (node) => node.exports.queued)),
  };
  const figure = ([label, value]) =>
    element("div", "figure", element("span", "quiet", label), element("strong", "", value));
  fill("summary", ...Object.entries(figures).map(figure));
}

function slots(running, total) {
  const slot = (_, index) => element("span", index < running ? "slot busy" : "slot");
  return element("span", "", ...Array.from({ length: total }, slot), ` ${running} of ${total}`);
}

function drawNodes({ status, export_slots }) {
  fill("nodes", table(status.nodes, "No nodes.", {
    Node: (node) => node.id + (node.id === status.meta_leader ? " (metadata leader)" : ""),
    Address: (node) => node.addr,
    Zone: (node) => node.zone || null,
    State: (node) => (node.live ? badge("good", node.state) : badge("bad", "down")),
    Replicas: (node) => count(node.replicas),
    Leases: (node) => count(node.leases),
    "Requests/s": (node) => count(node.requests_per_second),
    "Write p99": (node) => millis(node.write_p99_micros),
    "Export slots": (node) => slots(node.exports.running, export_slots),
    Queued: (node) => count(node.exports.queued),
    "Disk free": (node) => (node.live ? bytes(node.disk.free_bytes) : null),
  }));
}

function progress(job) {
  if (job.lag_seconds != null) return `standby, ${duration(job.lag_seconds)} behind`;
  return bar(job.progress);
}

const percent = (share) => `${Math.floor(share * 100)}%`;

function bar(share) {
  const filled = element("span", "bar");
  filled.style.setProperty("--done", percent(share));
  return element("span", "", filled, percent(share));
}

function keeps(schedule) {
  if (!schedule.keep_seconds) return "all";
  const tiers = Object.entries(schedule.options?.policy.tiers ?? {}).filter(([, kept]) => kept > 0);
  return [duration(schedule.keep_seconds), ...tiers.map(([tier, kept]) => `${kept} ${tier}`)].join(", ");
}

function lastDrill({ drill }) {
  if (!drill) return null;
  if (!drill.last) return drill.running ? "running" : "none yet";
  const { error, proved_share, estimated_restore_seconds: estimate } = drill.last;
  const found = error ?? `proved ${Number((100 * proved_share).toPrecision(3))}%${estimate == null ? "" : `; a restore takes about ${duration(estimate)}`}`;
  return element("span", "", error ? badge("failed", "failed") : badge("complete", "passed"), " ", time(drill.ended_at), `: ${found}`);
}

function drawBackups(backups) {
  fill("jobs", table(backups?.jobs ?? [], backups ? "No jobs yet." : ADMINS_ONLY, {
    Job: (job) => job.job,
    Kind: (job) => job.kind + (job.dry_run ? ", dry run" : "") + (job.serving ? ", online" : ""),
    State: (job) => badge(job.state, job.state),
    Progress: progress,
    Done: (job) => bytes(job.done_bytes),
    Rate: (job) => (job.state === "running" ? `${bytes(job.bytes_per_second)}/s` : null),
    Left: (job) => (isUnfinished(job) && job.seconds_left != null ? duration(job.seconds_left) : null),
    "As of": (job) => time(job.as_of),
    Collection: (job) => job.uri && element("span", "key", job.uri),
    Note: (job) => job.error ?? (job.waiting_for && `waits for ${job.waiting_for}`),
  }));
  fill("schedules", table(backups?.schedules ?? [], backups ? "No schedules." : ADMINS_ONLY, {
    Schedule: ({ schedule, paused }) => (paused ? `${schedule}, paused` : schedule),
    Full: ({ full, borrowed }) => (borrowed ? `${full}; borrows cluster ${borrowed.cluster} as of ${time(borrowed.as_of)}` : full),
    Incremental: (schedule) => (schedule.continuous ? "continuous" : schedule.incremental),
    Keeps: keeps,
    "Last success": (schedule) => time(schedule.last_success),
    Lag: (schedule) => (schedule.paused || schedule.lag_seconds == null ? null : duration(schedule.lag_seconds)),
    Copy: ({ copy }) => copy && `${copy.uri}: ${copy.trouble ?? (Number(copy.as_of) ? `${duration(copy.lag_seconds)} behind` : "nothing copied yet")}`,
    "Last drill": lastDrill,
    Missed: (schedule) => schedule.missed,
  }));
}

function drawProtections({ status, now_millis }) {
  fill("protections", table(status.protections, "None.", {
    Owner: (protection) => protection.owner,
    From: (protection) => time(protection.timestamp),
    Age: (protection) => duration((now_millis - toMillis(protection.timestamp)) / 1000),
    Until: (protection) => (protection.expires_at === NEVER ? "its owner ends" : time(protection.expires_at)),
  }));
}

function draw(overview) {
  drawHealth(overview.status);
  drawSummary(overview);
  drawLatency(overview.latency);
  drawKeyspace(overview.keyspace, overview.backups?.mapped_job);
  drawNodes(overview);
  drawBackups(overview.backups);
  drawProtections(overview);
}

function drawDiagnosis({ slow_requests, slow_mean_millis, backup_share, causes, unasked }) {
  const missing = unasked.length ? `, without node ${unasked.map(({ node }) => node).join(", ")}` : "";
  fill("slow-note", `${count(slow_requests)} in the last minute, of ${millis(slow_mean_millis * 1000)} on average${missing}`);
  fill("backup-share", "Backups caused ", element("strong", "", percent(backup_share)), " of their time.");
  fill("causes", table(causes, "No request was slow.", {
    Cause: ({ cause }) => cause.replace("_", " "),
    Share: ({ share }) => bar(share),
    Detail: ({ detail }) => element("span", "detail", detail),
  }));
}

async function get(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(10_000) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

async function diagnose() {
  try {
    drawDiagnosis(await get("api/why-slow"));
  } catch (error) {
    fill("slow-note", `out of date: ${error.message}`);
  }
  setTimeout(diagnose, DIAGNOSIS_MILLIS);
}

async function refresh() {
  const page = document.querySelector("main");
  try {
    draw(await get("api/overview"));
    page.classList.remove("stale");
  } catch (error) {
    page.classList.add("stale");
    setHealth("bad", "no answer", [`These figures are out of date: ${error.message}`]);
  }
  setTimeout(refresh, REFRESH_MILLIS);
}

refresh();
diagnose();
