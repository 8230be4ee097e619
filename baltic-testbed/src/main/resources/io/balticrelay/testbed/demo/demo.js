"use strict";

const POLL_PERIOD_MS = 250;
const NEW_LINK_SECONDS = 3;
const TIMELINE = { width: 480, height: 160, sampleCount: 480 };
const DEVICE_RADIUS = 260;
const LABEL_RADIUS = 305;

let linkStartTimes = new Map();
const samples = [];

function createShape(name, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", name);
  Object.entries(attributes).forEach(([key, value]) => shape.setAttribute(key, value));
  shape.textContent = text;
  return shape;
}

function setText(id, text) {
  document.getElementById(id).textContent = text;
}

function computePosition(index, deviceCount, radius) {
  const angle = (2 * Math.PI * index) / deviceCount;
  return { x: radius * Math.sin(angle), y: -radius * Math.cos(angle) };
}

/** Returns each link once, with its kind: live, new or dead. */
function collectLinks(state) {
  const links = new Map();
  const startTimes = new Map();
  state.devices.forEach((device, index) => {
    for (const peer of device.peers) {
      const key = `${Math.min(index, peer)}-${Math.max(index, peer)}`;
      const startTime = linkStartTimes.get(key) ?? (samples.length ? state.timeSeconds : -Infinity);
      const liveKind = state.timeSeconds - startTime < NEW_LINK_SECONDS ? "new" : "live";
      startTimes.set(key, startTime);
      links.set(key, { ends: [index, peer], kind: state.devices[peer].online ? liveKind : "dead" });
    }
  });
  linkStartTimes = startTimes;
  return [...links.values()];
}

function drawOverlay(devices, links) {
  const shapes = links.map(({ ends, kind }) => {
    const [from, to] = ends.map((end) => computePosition(end, devices.length, DEVICE_RADIUS));
    return createShape("line", { x1: from.x, y1: from.y, x2: to.x, y2: to.y, class: kind });
  });
  devices.forEach((device, index) => {
    const center = computePosition(index, devices.length, DEVICE_RADIUS);
    const label = computePosition(index, devices.length, LABEL_RADIUS);
    const kind = device.online ? device.nat.toLowerCase() : "offline";
    const x = label.x * 1.08;
    shapes.push(
      createShape("circle", { cx: center.x, cy: center.y, r: 12, class: kind }),
      createShape("text", { x, y: label.y }, device.id),
      createShape("text", { x, y: label.y + 13, class: "count" }, `${device.deliveredCount.toLocaleString("en")} read`),
    );
  });
  document.getElementById("overlay").replaceChildren(...shapes);
}

function drawTimeline(links) {
  const dead = links.filter((link) => link.kind === "dead").length;
  const live = links.length - dead;
  samples.push({ live, dead });
  samples.splice(0, samples.length - TIMELINE.sampleCount);
  const scale = (0.9 * TIMELINE.height) / Math.max(1, ...samples.map((sample) => sample.live + sample.dead));
  const lines = ["live", "dead"].map((kind) => {
    const points = samples.map(
      (sample, index) => `${(index * TIMELINE.width) / TIMELINE.sampleCount},${TIMELINE.height - 2 - sample[kind] * scale}`,
    );
    return createShape("polyline", { points: points.join(" "), class: kind });
  });
  document.getElementById("timeline").replaceChildren(...lines);
  setText("link-counts", `${live} links between live devices, ${dead} to dead ones`);
}

function drawState(state) {
  const links = collectLinks(state);
  drawOverlay(state.devices, links);
  drawTimeline(links);
  const onlineCount = state.devices.filter((device) => device.online).length;
  setText("status", `t = ${state.timeSeconds.toFixed(0)} s, ${onlineCount} of ${state.devices.length} processes running`);
  document.getElementById("progress").value = state.verifiedCount / state.expectedCount;
  const counts = `${state.verifiedCount.toLocaleString("en")} of ${state.expectedCount.toLocaleString("en")} messages verified`;
  setText("catch-up", state.catchUpSeconds === null ? counts : `${counts} in ${state.catchUpSeconds.toFixed(1)} s`);
}

function drawEvents(events) {
  const list = document.getElementById("events");
  for (const textContent of events.slice(list.childElementCount)) {
    list.prepend(Object.assign(document.createElement("li"), { textContent }));
  }
}

function drawVerdict({ passed, text }) {
  Object.assign(document.getElementById("verdict"), { hidden: false, className: passed ? "passed" : "failed" });
  setText("verdict", `${passed ? "Passed" : "Failed"}. ${text}`);
  setText("status", "The demo has ended");
}

async function pollState() {
  let state;
  try {
    state = await (await fetch("state.json")).json();
  } catch {
    setText("status", "The demo has ended");
    return;
  }
  if (state.fleet !== null) {
    drawState(state.fleet);
  }
  drawEvents(state.events);
  if (state.verdict === null) {
    setTimeout(pollState, POLL_PERIOD_MS);
  } else {
    drawVerdict(state.verdict);
  }
}

pollState();
