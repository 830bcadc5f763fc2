// The grid of servers by rack.

import {
  createElement, createLegendEntry, formatBytes, formatCount, formatLatency, formatPercent, updateChildren,
} from "./format.js";

// More servers than this are drawn as squares without text.
const MAX_LABELED_SERVER_COUNT = 36;

export const sumDisks = (server, key) => server.disks.reduce((sum, disk) => sum + disk[key], 0);
const getUsedFraction = (server) => sumDisks(server, "used_bytes") / (sumDisks(server, "capacity_bytes") || 1);
const getLatency = ({ activity }) =>
  activity ? Math.max(activity.latency.p99_nanoseconds, activity.mean_round_trip_nanoseconds) : 0;
const hasFailed = (server) => !server.is_up && !server.is_in_maintenance && server.state !== "drained";

// Each category is [class, legend text, predicate]. A server belongs to the first that matches.
const CATEGORIES_BY_MODE = {
  state: [
    ["failure", "down", hasFailed],
    ["gray", "maintenance or draining", (server) => !["up", "recovering", "replaced"].includes(server.state)],
    ["warning", "has a problem", (server) => server.problems.length > 0 || server.state === "replaced"],
    ["blue", "catching up", (server) => server.incomplete_partition_count > 0],
    ["normal", "up", () => true],
  ],
  latency: [
    ["gray", "down", (server) => !server.is_up],
    ["failure", "over 20 ms", (server) => getLatency(server) > 20e6],
    ["warning", "5 to 20 ms", (server) => getLatency(server) > 5e6],
    ["normal", "under 5 ms", (server) => server.activity],
    ["idle", "idle", () => true],
  ],
  space: [
    ["gray", "down", (server) => !server.is_up],
    ["failure", "over 85%", (server) => getUsedFraction(server) > 0.85],
    ["warning", "70 to 85%", (server) => getUsedFraction(server) > 0.7],
    ["normal", "under 70%", () => true],
  ],
};

export function describeState(server) {
  if (server.is_up) {
    return server.state === "up" && server.incomplete_partition_count > 0 ? "catching up" : server.state;
  }
  if (server.state === "replaced") {
    return "down";
  }
  return ["down", "maintenance"].includes(server.state) ? server.state : `down, ${server.state}`;
}

function createServer(server, className, isDense) {
  const usage = server.is_up
    ? `${formatPercent(getUsedFraction(server))} used · ${server.activity ? formatLatency(getLatency(server)) : "idle"}`
    : `silent for ${Math.round(server.silent_milliseconds / 1000)} s`;
  const title = [
    `Server ${server.id} on ${server.host}, ${server.address}`,
    `${describeState(server)} · ${usage}`,
    `${formatCount(server.partition_count)} partitions on ${formatBytes(sumDisks(server, "capacity_bytes"))}`,
    ...server.problems,
  ].join("\n");
  const labels = isDense ? [] : [
    createElement("b", {}, `${server.id} · ${server.host}`),
    createElement("span", {}, describeState(server)),
    createElement("span", {}, usage),
  ];
  return createElement("a", { class: `server ${className}`, href: `#server/${server.id}`, title }, ...labels);
}

function createRack(name, servers, tiles) {
  const failedCount = servers.filter(hasFailed).length;
  return createElement(
    "div", { class: "rack" },
    createElement(
      "h4", {},
      createElement("span", { class: "rack-name", title: name }, name || "no rack"),
      createElement("span", { class: "rack-alert" }, failedCount ? `${failedCount} down` : ""),
    ),
    createElement("div", { class: "servers" }, ...tiles),
  );
}

export function renderRacks(servers, mode) {
  const categories = CATEGORIES_BY_MODE[mode];
  const findCategory = (server) => categories.find(([, , matches]) => matches(server));
  const isDense = servers.length > MAX_LABELED_SERVER_COUNT;
  const racks = [...Map.groupBy(servers, (server) => [server.site, server.rack].filter(Boolean).join(" · "))];
  racks.sort(([left], [right]) => left.localeCompare(right, "en", { numeric: true }));

  const container = document.getElementById("racks");
  container.classList.toggle("dense", isDense);
  updateChildren(container, racks.map(([name, members]) =>
    createRack(name, members, members.map((server) => createServer(server, findCategory(server)[0], isDense)))));

  const groups = Map.groupBy(servers, findCategory);
  updateChildren(document.getElementById("legend"),
    categories.filter((category) => groups.has(category)).toReversed().map((category) =>
      createLegendEntry(category[0], `${formatCount(groups.get(category).length)} ${category[1]}`)));
}
