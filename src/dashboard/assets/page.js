// Polls status.json and renders it.

import { createCharts } from "./charts.js";
import { renderDetail } from "./details.js";
import { fetchDocument } from "./fetch.js";
import {
  createElement, createLink, createServerLink, createTableRows, createTerms, formatBytes, formatCount,
  formatLatency, formatPercent, formatSeconds, updateChildren, updateText,
} from "./format.js";
import { renderRacks, sumDisks } from "./racks.js";
import { renderStall } from "./stall.js";

const POLL_INTERVAL_MILLISECONDS = 2000;
// Longer than the polls of the monitor and of the page together.
const MAX_AGE_MILLISECONDS = 6000;
const TABLE_ROW_COUNT = 5;
const HEALTH_TEXTS = {
  ok: ["Healthy", "Every partition has three complete replicas."],
  degraded: ["Degraded", "Every partition has a quorum."],
  unavailable: ["Unavailable", "I/O to the partitions without a quorum waits."],
  unknown: ["Unknown", "Attached volumes do not need the monitors."],
};

const getElement = (id) => document.getElementById(id);
// The servers, findings and waits of the last status.
let cluster = null;
// The monitor's time of the last status, and when it first arrived here.
let lastUpdate = null;
let lastFailure = null;

function renderAge() {
  const age = lastUpdate ? Date.now() - lastUpdate.arrivalTime : 0;
  const isStale = Boolean(lastFailure) || age > MAX_AGE_MILLISECONDS;
  getElement("notice").hidden = !isStale;
  if (isStale) {
    const ageText = lastUpdate ? ` The figures below are ${formatSeconds(age / 1000)} old.` : "";
    updateText(getElement("notice"), (lastFailure ?? "No new status has arrived.") + ageText);
    renderHealth("unknown", []);
    renderRebuild(null);
  }
}

function renderHealth(health, problemItems) {
  const [name, verdict] = HEALTH_TEXTS[health];
  document.title = `${name} · Kobalt`;
  document.querySelector("main").classList.toggle("stale", health === "unknown");
  getElement("health").className = health;
  updateText(getElement("health"), name);
  updateText(getElement("verdict"), verdict);
  updateChildren(getElement("problems"), problemItems);
}

// Each remedy stands below the first problem of its kind.
function createProblemItems({ problems, findings, stalled_partitions }) {
  const remediesByText = new Map([...Map.groupBy(findings, ({ kind }) => kind).values()].map(([{ text, remedy }]) => [text, remedy]));
  const texts = [...problems, ...stalled_partitions.map(({ partition, reason }) => `partition ${partition}: ${reason}`)];
  return texts.map((text) => createElement("li", {}, text,
    remediesByText.has(text) ? createElement("span", { class: "note" }, remediesByText.get(text).replaceAll("`", "")) : ""));
}

function renderRebuild(rebuild) {
  getElement("rebuild").hidden = !rebuild;
  if (rebuild) {
    const fraction = rebuild.done_fraction;
    const estimate = rebuild.remaining_seconds ? `, about ${formatSeconds(rebuild.remaining_seconds)} left` : "";
    getElement("rebuild-bar").value = fraction;
    updateText(getElement("rebuild-text"), `Rebuild ${formatPercent(fraction)} done, ${formatBytes(rebuild.copied_bytes)} copied${estimate}`);
  }
}

function renderTotals(status) {
  const totals = {
    "Servers up": `${formatCount(status.up_server_count)} of ${formatCount(status.server_count)}`,
    "Healthy partitions": `${formatCount(status.partitions.healthy)} of ${formatCount(status.partitions.total)}`,
    "Attached volumes": `${formatCount(status.attached_volume_count)} of ${formatCount(status.volume_count)}`,
    Provisioned: formatBytes(status.provisioned_bytes),
  };
  updateChildren(getElement("totals"), createTerms(totals));
  updateText(getElement("origin"), `epoch ${status.epoch} · leader ${status.leader}`);
}

function renderTable(id, headings, rows, emptyText) {
  getElement(id).parentElement.hidden = rows.length === 0 && !emptyText;
  updateChildren(getElement(id), createTableRows(headings, rows.length > 0 ? rows : [[emptyText]]));
}

function renderSites() {
  const sites = [...Map.groupBy(cluster.servers.filter(({ site }) => site), ({ site }) => site)];
  sites.sort(([left], [right]) => left.localeCompare(right, "en", { numeric: true }));
  renderTable("sites", ["Site", "Servers up", "Replicas", "Raw space used"], sites.map(([site, members]) => {
    const upMembers = members.filter(({ is_up }) => is_up);
    const formatSpace = (key) => formatBytes(upMembers.reduce((sum, server) => sum + sumDisks(server, key), 0));
    return [
      createLink("search", `site ${site}`, site), `${formatCount(upMembers.length)} of ${formatCount(members.length)}`,
      formatCount(members.reduce((sum, { partition_count }) => sum + partition_count, 0)),
      upMembers.length > 0 ? `${formatSpace("used_bytes")} of ${formatSpace("capacity_bytes")}` : "–",
    ];
  }));
}

function renderBackups(policies) {
  renderTable("backups", ["Policy", "Volumes", "Overdue", "Longest time without a backup"],
    policies.map(({ name, volume_count, overdue_volume_count, max_age_seconds }) =>
      [name, formatCount(volume_count), formatCount(overdue_volume_count), formatSeconds(max_age_seconds)]));
}

function renderActivity(activity) {
  const { servers, waits } = cluster;
  const emptyText = waits.length > 0 ? "No I/O completes" : "No I/O";
  renderTable("volumes", ["Volume", "Holder", "IOPS", "Bandwidth", "Mean latency"],
    activity.volumes.slice(0, TABLE_ROW_COUNT).map(({ name, holder, rates, mean_latency_nanoseconds }) => [
      createLink("volume", name, name), holder, formatCount(rates.read_iops + rates.write_iops),
      `${formatBytes(rates.read_bytes_per_second + rates.written_bytes_per_second)}/s`,
      formatLatency(mean_latency_nanoseconds),
    ]), emptyText);
  const serversById = new Map(servers.map((server) => [server.id, server]));
  renderTable("slow-servers", ["Server", "Rack", "IOPS", "p99", "Round trip"],
    activity.servers.filter(({ id }) => serversById.has(id)).slice(0, TABLE_ROW_COUNT).map((entry) => [
      createServerLink(serversById.get(entry.id)), serversById.get(entry.id).rack || "–",
      formatCount(entry.iops), formatLatency(entry.latency.p99_nanoseconds),
      formatLatency(entry.mean_round_trip_nanoseconds),
    ]), emptyText);
}

const renderServers = () => renderRacks(cluster?.servers ?? [], document.querySelector("#modes :checked").value);

function renderPage({ failure, history, time_milliseconds, status, activity, servers: reportedServers, backup_policies, stalled_volume_count }) {
  if (history) {
    updateChildren(getElement("charts"), createCharts(history, time_milliseconds));
  }
  lastFailure = failure;
  if (!status) {
    // After a reload, the charts are the only figures.
    if (!lastUpdate && history?.length > 0) {
      lastUpdate = { arrivalTime: Date.now() - (time_milliseconds - history.at(-1).time_milliseconds) };
    }
    return;
  }
  if (lastUpdate?.time_milliseconds !== time_milliseconds) {
    lastUpdate = { time_milliseconds, arrivalTime: Date.now() };
  }
  renderRebuild(status.rebuild);
  const findingsBySubject = Map.groupBy(status.findings, ({ subject }) => subject);
  const activityById = new Map(activity.servers.map((entry) => [entry.id, entry]));
  const servers = reportedServers.map((server) => {
    const prefix = `server ${server.id}: `;
    const texts = (findingsBySubject.get(`server ${server.id}`) ?? []).map(({ text }) => text.replace(prefix, ""));
    return { ...server, activity: activityById.get(server.id), problems: [...new Set([...server.problems, ...texts])] };
  });
  cluster = { servers, findings: status.findings, waits: status.waiting_requests };
  renderStall(status, stalled_volume_count);
  renderHealth(status.health, createProblemItems(status));
  renderTotals(status);
  renderServers();
  renderActivity(activity);
  renderSites();
  renderBackups(backup_policies);
}

async function refreshPage() {
  const data = await fetchDocument("status.json");
  setTimeout(refreshPage, POLL_INTERVAL_MILLISECONDS);
  renderPage(data);
  renderAge();
  renderDetail(cluster, lastFailure);
}

getElement("modes").addEventListener("change", renderServers);
getElement("search").addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = `search/${encodeURIComponent(event.target.elements.text.value.trim())}`;
});
addEventListener("hashchange", async () => {
  await renderDetail(cluster, lastFailure);
  getElement("detail").focus();
});
setInterval(renderAge, 1000);
refreshPage();
