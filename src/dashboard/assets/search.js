// The view #search/TEXT. The text may begin with a noun, as the page's sentences do: "server 3".

import { fetchDocument } from "./fetch.js";
import { createLink, createNote, createServerLink, createTable, formatBytes, formatCount } from "./format.js";
import { describeState } from "./racks.js";

const MAX_MATCH_COUNT = 50;

function parseSearch(text) {
  const [, noun, name] = text.trim().match(/^(?:(volume|server|gateway|hypervisor|host|rack|site)\s+)?(.*)/is);
  return { noun: noun?.toLowerCase().replace("hypervisor", "gateway"), name, key: name.toLowerCase() };
}

function matchesServer(server, { noun, key }) {
  const contains = (label) => label.toLowerCase().includes(key);
  if (["host", "rack", "site"].includes(noun)) {
    return contains(server[noun]);
  }
  if (noun && noun !== "server") {
    return false;
  }
  const [, id] = key.match(/^(?:server-?)?(\d+)(?: · .*)?$/) ?? [];
  const isIdMatch = id === String(server.id);
  return isIdMatch || (!(noun && id) && [server.host, server.rack, server.site, server.address].some(contains));
}

export async function createSearchView(text, { servers }) {
  const search = parseSearch(text);
  const fetchFor = (noun, path) => (search.noun ?? noun) === noun ? fetchDocument(path) : {};
  const [{ failure: volumeFailure, volumes = [], has_more }, { failure: gatewayFailure, gateways: allGateways = [] }] =
    await Promise.all([fetchFor("volume", `volumes.json?${encodeURIComponent(search.name)}`), fetchFor("gateway", "gateways.json")]);
  const failure = volumeFailure ?? gatewayFailure;
  const gateways = allGateways.filter(({ name }) => name.toLowerCase().includes(search.key));
  const matches = servers.filter((server) => matchesServer(server, search));
  return [
    failure && createNote(failure),
    volumes.length > 0 && createTable(["Volume", "Holder", "Size"], volumes.map(({ name, holder, size_bytes }) =>
      [createLink("volume", name, name), holder || "–", formatBytes(size_bytes)])),
    gateways.length > 0 && createTable(["Gateway", "State", "Volumes"], gateways.slice(0, MAX_MATCH_COUNT).map(({ name, is_up, volume_count }) =>
      [createLink("gateway", name, name), is_up ? "up" : "down", formatCount(volume_count)])),
    matches.length > 0 && createTable(["Server", "Rack", "State"], matches.slice(0, MAX_MATCH_COUNT).map((server) =>
      [createServerLink(server), server.rack || "–", describeState(server)])),
    (has_more || Math.max(matches.length, gateways.length) > MAX_MATCH_COUNT) && createNote("There are more matches; type more of the name."),
    !failure && volumes.length + gateways.length + matches.length === 0
      && createNote("No volume's name begins with this, and no server or gateway matches."),
  ];
}
