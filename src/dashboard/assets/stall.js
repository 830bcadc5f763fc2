// The volumes whose requests wait, by hypervisor.

import { createElement, createLink, formatCount, formatQuantity, formatSeconds, updateChildren, updateText } from "./format.js";

// An attached snapshot, VOLUME@SNAPSHOT, has no view of its own.
export const createWaitLinks = (waits) => waits.map(({ volume }) => createLink("volume", volume.split("@")[0], volume));
export const getLongestWait = (waits) => Math.max(...waits.map(({ wait_seconds }) => wait_seconds));

export function renderStall({ waiting_requests: waits, partitions }, waitCount) {
  const section = document.getElementById("stall");
  section.hidden = waits.length === 0 && partitions.stalled === 0;
  const hypervisors = [...Map.groupBy(waits, ({ holder }) => holder)];
  hypervisors.sort(([left], [right]) => left.localeCompare(right, "en", { numeric: true }));
  const isTruncated = waitCount > waits.length;
  const volumeCount = isTruncated ? waitCount : new Set(waits.map(({ volume }) => volume)).size;
  const hypervisorText = (isTruncated ? "at least " : "") + formatQuantity(hypervisors.length, "hypervisor");
  const title = waits.length === 0 ? "No volume is waiting yet" : `I/O waits for ${formatQuantity(volumeCount, "volume")} on ${hypervisorText}`;
  updateText(document.getElementById("stall-title"), title);
  updateText(document.getElementById("stall-note"), [
    isTruncated && `The leader lists only ${formatCount(waits.length)} of them.`,
    waits.length > 0 && `The longest wait is ${formatSeconds(getLongestWait(waits))}.`,
    "A volume is listed once a request has waited for 2 s, so idle guests may be affected too.",
  ].filter(Boolean).join(" "));
  updateChildren(document.getElementById("stall-list"), hypervisors.flatMap(([holder, members]) => [
    createElement("dt", {}, createLink("gateway", holder, holder), ` (${formatCount(members.length)})`),
    createElement("dd", {}, ...createWaitLinks(members)),
  ]));
}
