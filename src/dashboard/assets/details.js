// The views with their own address: #search/TEXT, #volume/NAME, #gateway/NAME and #server/ID.
import { fetchDocument } from "./fetch.js";
import {
  createElement, createLink, createNote, createTable, createTerms, formatBytes, formatCount, formatLatency,
  formatPercent, formatSeconds, updateChildren, updateText,
} from "./format.js";
import { describeState } from "./racks.js";
import { createSearchView } from "./search.js";
import { createWaitLinks, getLongestWait } from "./stall.js";

// A measurement asks every server.
const USAGE_INTERVAL_MILLISECONDS = 20000;

const createList = (valuesByName) => createElement("dl", {}, ...createTerms(valuesByName));
const createProblems = (texts) => createElement("ul", { class: "problems" }, ...texts.map((text) => createElement("li", {}, text)));
const listFindings = (findings, ...subjects) =>
  findings.filter(({ subject }) => subjects.includes(subject)).map(({ text }) => text);

let usage = null;

// Does not wait for the measurement, which takes seconds in a stall.
function getUsageText({ id, name }) {
  if (usage?.id !== id) {
    usage = { id, text: "measuring", time: -Infinity };
  }
  const entry = usage;
  if (performance.now() - entry.time > USAGE_INTERVAL_MILLISECONDS) {
    entry.time = performance.now();
    fetchDocument(`usage.json?${encodeURIComponent(name)}`).then(({ used_bytes }) => {
      entry.text = Number.isFinite(used_bytes) ? formatBytes(used_bytes) : "unknown";
    });
  }
  return entry.text;
}

const createBackupTable = (backups) => createTable(["Backup target", "Policy", "Latest", "State"],
  backups.map(({ target, policy, age_seconds, is_overdue, error }) => [
    target, policy || "–", age_seconds === null ? "none" : `${formatSeconds(age_seconds)} ago`,
    [is_overdue && "overdue", error].filter(Boolean).join(": ") || (age_seconds === null ? "pending" : "ok"),
  ]));

async function createVolumeView(name, { servers, findings, waits: allWaits }) {
  const { failure, volumes } = await fetchDocument(`volume.json?${encodeURIComponent(name)}`);
  const volume = volumes?.find((candidate) => candidate.name === name);
  if (!volume) {
    return [createNote(failure ?? "This volume does not exist.")];
  }
  const rates = volume.activity?.rates;
  const waits = allWaits.filter((wait) => wait.volume === name);
  const isHolderDown = findings.some(({ kind, subject }) => kind === "gateway_down" && subject === `gateway ${volume.holder}`);
  const idleText = waits.length > 0 ? "none complete" : isHolderDown ? "unknown" : "idle";
  // Every volume is spread over all partitions.
  const sites = new Set(servers.filter(({ site, partition_count }) => site && partition_count > 0).map(({ site }) => site));
  return [
    createProblems(listFindings(findings, `volume ${name}`, `gateway ${volume.holder}`)),
    createList({
      ...(waits.length > 0 && { "I/O": `waiting for ${formatSeconds(getLongestWait(waits))}` }),
      Size: formatBytes(volume.size_bytes),
      "Used, with snapshots": getUsageText(volume),
      Holder: volume.holder ? createLink("gateway", volume.holder, volume.holder) : "detached",
      ...(sites.size > 0 && { Sites: [...sites].sort().join(", ") }),
      ...(volume.standby && { "Migrating to": volume.standby }),
      ...(volume.origin && { "Clone of": volume.origin }),
      Snapshots: formatCount(volume.snapshot_count),
      "IOPS limit": volume.iops_limit ? formatCount(volume.iops_limit) : "none",
      "Bandwidth limit": volume.bandwidth_limit ? `${formatBytes(volume.bandwidth_limit)}/s` : "none",
      Reads: rates ? `${formatCount(rates.read_iops)}/s, ${formatBytes(rates.read_bytes_per_second)}/s` : idleText,
      Writes: rates ? `${formatCount(rates.write_iops)}/s, ${formatBytes(rates.written_bytes_per_second)}/s` : idleText,
      "Mean latency": formatLatency(volume.activity?.mean_latency_nanoseconds),
      "Of that, in its rate limit": formatLatency(volume.activity?.mean_limit_delay_nanoseconds),
      ...(volume.backups.length === 0 && { Backups: "none" }),
    }),
    volume.backups.length > 0 && createBackupTable(volume.backups),
  ];
}

async function createGatewayView(name, { findings, waits: allWaits }) {
  const [{ failure, gateways }, { names = [], has_more }] =
    await Promise.all([fetchDocument("gateways.json"), fetchDocument(`held-volumes.json?${encodeURIComponent(name)}`)]);
  const gateway = gateways?.find((candidate) => candidate.name === name);
  if (!gateway) {
    return [createNote(failure ?? "No gateway has this name. A program that links libkobalt also holds volumes, but is not listed.")];
  }
  const waits = allWaits.filter(({ holder }) => holder === name);
  return [
    createProblems(listFindings(findings, `gateway ${name}`)),
    createList({
      State: gateway.is_up ? "up" : "down",
      Version: gateway.version || "–",
      Volumes: formatCount(gateway.volume_count),
      ...(names.length > 0 && {
        "Their names": createElement("span", { class: "links" },
          ...names.map((volume) => createLink("volume", volume, volume)), has_more ? "and more" : ""),
      }),
      "Waiting volumes": waits.length > 0 ? createElement("span", { class: "links" }, ...createWaitLinks(waits)) : "none",
    }),
  ];
}

function createServerView(id, { servers, findings }) {
  const server = servers.find((candidate) => String(candidate.id) === id);
  if (!server) {
    return [createNote("This server is not in the map.")];
  }
  return [
    createProblems([
      ...listFindings(findings, `site ${server.site}`), ...listFindings(findings, `rack ${server.rack}`), ...server.problems,
    ]),
    createList({
      State: describeState(server),
      Host: server.host,
      ...(server.site && { Site: server.site }),
      Rack: server.rack || "–",
      Address: server.address,
      Partitions: `${formatCount(server.partition_count)}, ${formatCount(server.incomplete_partition_count)} incomplete`,
    }),
    createTable(["Disk", "State", "Capacity", "Used"], server.listed_disks.map((disk) => [
      disk.path || disk.id, disk.state, formatBytes(disk.capacity_bytes),
      formatPercent(disk.used_bytes / (disk.capacity_bytes || 1)),
    ])),
  ];
}

const VIEWS = new Map([
  ["search", ["Search for", createSearchView]],
  ["volume", ["Volume", createVolumeView]],
  ["gateway", ["Gateway", createGatewayView]],
  ["server", ["Server", createServerView]],
]);

// Without a leader a lookup takes longer than a poll. More of them would exhaust the browser's connections.
const pendingHashes = new Set();

// `cluster` is null until the first status has arrived.
export async function renderDetail(cluster, failure) {
  const { hash } = location;
  const [, kind, encodedKey] = hash.match(/^#(\w+)\/(.+)/) ?? [];
  document.getElementById("detail").hidden = !VIEWS.has(kind);
  if (!VIEWS.has(kind) || pendingHashes.has(hash)) {
    return;
  }
  pendingHashes.add(hash);
  const [title, createView] = VIEWS.get(kind);
  const key = new URLSearchParams(`key=${encodedKey}`).get("key");
  const children = cluster ? await createView(key, cluster) : [createNote(failure ?? "Waiting for the status.")];
  pendingHashes.delete(hash);
  if (location.hash === hash) {
    updateText(document.getElementById("detail-title"), `${title} ${key}`);
    updateChildren(document.getElementById("detail-body"), children.filter(Boolean));
  }
}
