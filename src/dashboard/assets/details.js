// The views with their own address: #search/TEXT, #volume/NAME and #server/ID.
import { fetchDocument } from "./fetch.js";
import {
  createElement, createLink, createTableRows, createTerms, formatBytes, formatCount, formatLatency,
  formatPercent, updateChildren,
} from "./format.js";
import { describeState } from "./racks.js";

const MAX_SERVER_MATCH_COUNT = 50;

const createNote = (text) => createElement("p", { class: "note" }, text);
const createTable = (headings, rows) => createElement("table", {}, ...createTableRows(headings, rows));
const createList = (valuesByName) => createElement("dl", {}, ...createTerms(valuesByName));
const createProblems = (texts) => createElement("ul", { class: "problems" }, ...texts.map((text) => createElement("li", {}, text)));
const searchVolumes = (prefix) => fetchDocument(`volumes.json?${encodeURIComponent(prefix)}`);
const listFindings = (findings, ...subjects) =>
  findings.filter(({ subject }) => subjects.includes(subject)).map(({ text }) => text);

async function createSearchView(text, { servers }) {
  const { failure, volumes = [], has_more } = await searchVolumes(text);
  const matches = servers.filter(({ id, host, rack, site, address }) =>
    String(id) === text || [host, rack, site, address].some((label) => label.includes(text)));
  return [
    failure && createNote(failure),
    volumes.length > 0 && createTable(["Volume", "Holder", "Size"], volumes.map(({ name, holder, size_bytes }) =>
      [createLink("volume", name, name), holder || "–", formatBytes(size_bytes)])),
    matches.length > 0 && createTable(["Server", "Rack", "State"], matches.slice(0, MAX_SERVER_MATCH_COUNT).map((server) =>
      [createLink("server", server.id, `${server.id} · ${server.host}`), server.rack || "–", describeState(server)])),
    (has_more || matches.length > MAX_SERVER_MATCH_COUNT) && createNote("There are more matches; type more of the name."),
    !failure && volumes.length + matches.length === 0 && createNote("No volume's name begins with this, and no server matches."),
  ].filter(Boolean);
}

async function createVolumeView(name, { findings }) {
  const { failure, volumes } = await searchVolumes(name);
  const volume = volumes?.find((candidate) => candidate.name === name);
  if (!volume) {
    return [createNote(failure ?? "This volume does not exist.")];
  }
  const rates = volume.activity?.rates;
  return [
    createProblems(listFindings(findings, `volume ${name}`, `gateway ${volume.holder}`)),
    createList({
      Size: formatBytes(volume.size_bytes),
      Holder: volume.holder || "detached",
      ...(volume.standby && { "Migrating to": volume.standby }),
      ...(volume.origin && { "Clone of": volume.origin }),
      Snapshots: formatCount(volume.snapshot_count),
      "IOPS limit": volume.iops_limit ? formatCount(volume.iops_limit) : "none",
      "Bandwidth limit": volume.bandwidth_limit ? `${formatBytes(volume.bandwidth_limit)}/s` : "none",
      Reads: rates ? `${formatCount(rates.read_iops)}/s, ${formatBytes(rates.read_bytes_per_second)}/s` : "idle",
      Writes: rates ? `${formatCount(rates.write_iops)}/s, ${formatBytes(rates.written_bytes_per_second)}/s` : "idle",
      "Mean latency": formatLatency(volume.activity?.mean_latency_nanoseconds),
      "Of that, in its rate limit": formatLatency(volume.activity?.mean_limit_delay_nanoseconds),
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
  ["server", ["Server", createServerView]],
]);

export async function renderDetail(cluster) {
  const { hash } = location;
  const [, kind, encodedKey] = hash.match(/^#(\w+)\/(.+)/) ?? [];
  document.getElementById("detail").hidden = !VIEWS.has(kind);
  if (!VIEWS.has(kind)) {
    return;
  }
  const [title, createView] = VIEWS.get(kind);
  const key = new URLSearchParams(`key=${encodedKey}`).get("key");
  const children = await createView(key, cluster);
  if (location.hash === hash) {
    document.getElementById("detail-title").textContent = `${title} ${key}`;
    updateChildren(document.getElementById("detail-body"), children);
  }
}
