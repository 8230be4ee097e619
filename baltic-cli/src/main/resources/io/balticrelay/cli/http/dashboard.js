// The node's dashboard: its state, channels and links.

import {
  ACCESS_TEXTS, callApi, createChannelLabel, createElement, createHandler, createIdentifier, getChannelPath, getElement, renderList, setText,
  showNotice, showPrivateIds, storeValue, verifyNode,
} from "./dashboard-common.js";
import { applyStatus, getSelectedChannel, refreshMessages, selectChannel } from "./dashboard-messages.js";

const STATUS_INTERVAL_MS = 500;
const CONFIRMATION_TIMEOUT_MS = 5000;
const MIN_LIMIT_MIB = 8;
const MAX_LIMIT_MIB = 2 ** 32;

let nodeStatus = null;
/** An error is outdated once the node's state, or the access to a channel, has changed. */
let errorContext = "";

function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

const createRow = (...cells) => createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell)));
const sleep = (delayMs) => new Promise((resolve) => setTimeout(resolve, delayMs));

/** A held Enter key clicks a button repeatedly. */
function ignoreRepeatedEnter(event) {
  if (event.repeat && event.key === "Enter") {
    event.preventDefault();
  }
}

function createChannelRow(name) {
  const createButton = (text, action) =>
    createElement("button", { className: "text-button", onclick: createHandler(action), onkeydown: ignoreRepeatedEnter }, text);
  return createRow(
    Object.assign(createButton(createChannelLabel(name), () => selectChannel(name)), { title: name }),
    "",
    "",
    "",
    createButton("Unfollow", (event) => confirmUnfollow(name, event)),
  );
}

/** Unfollows at the second of two separate clicks. A double click confirms nothing. */
async function confirmUnfollow(name, { target: button, detail: clickCount }) {
  if (clickCount > 1) {
    return;
  }
  if (button.textContent === "Unfollow") {
    setText(button, "Confirm");
    setTimeout(() => setText(button, "Unfollow"), CONFIRMATION_TIMEOUT_MS);
  } else {
    await callApi("DELETE", getChannelPath(name));
  }
}

const formatMebibytes = (byteCount) => (byteCount / 2 ** 20).toLocaleString(undefined, { maximumFractionDigits: 1 });

function updateChannelRow(row, name) {
  const { messageCount, missingCount, syncState, priority, access, storedBytes, maxBytes, limited } = nodeStatus.channels[name];
  setText(row.cells[3], `${formatMebibytes(storedBytes)}${maxBytes > 0 ? ` of ${formatMebibytes(maxBytes)}` : ""} MiB${limited ? ", not a holder" : ""}`);
  row.cells[0].firstChild.ariaCurrent = String(name === getSelectedChannel());
  setText(row.cells[1], messageCount?.toLocaleString() ?? "?");
  if (access !== "readable") {
    row.cells[2].replaceChildren(createElement("span", { className: "unreadable" }, ACCESS_TEXTS[access].label));
  } else if (syncState === "current") {
    row.cells[2].replaceChildren(createElement("span", { className: "caught-up" }, "caught up"));
  } else if (priority === "paused" || priority === "on-demand") {
    row.cells[2].replaceChildren(priority);
  } else if (missingCount > 0) {
    const progress = createElement("progress", { max: messageCount + missingCount, value: messageCount });
    row.cells[2].replaceChildren(progress, `${missingCount.toLocaleString()} missing`);
  } else {
    row.cells[2].replaceChildren(`${syncState}, waiting for peers`);
  }
}

const createLinkRow = (link) => createRow(createIdentifier(link.peer), createIdentifier(link.broker), "", "", "");

function updateLinkRow(row, link) {
  setText(row.cells[2], link.relayed ? "relayed" : "direct");
  setText(row.cells[3], `${link.roundTripMillis} ms`);
  const createItem = (name) => Object.assign(createChannelLabel(name), { className: "link-channel" });
  renderList(row.cells[4], link.channels, (name) => name, createItem, () => {});
}

function renderTree() {
  const { eagerPeers = [], lazyPeers = [] } = nodeStatus.channels[getSelectedChannel()] ?? {};
  const peers = nodeStatus.links.map((link) => link.peer).sort();
  const shapes = peers.flatMap((peer, index) => {
    const angle = (2 * Math.PI * (index + 0.5)) / peers.length;
    const x = 210 * Math.sin(angle);
    const y = -95 * Math.cos(angle);
    const kind = eagerPeers.includes(peer) ? "eager" : lazyPeers.includes(peer) ? "lazy" : "other";
    return [
      createSvgElement("line", { x2: x, y2: y, class: kind }),
      createSvgElement("circle", { cx: x, cy: y, r: 5 }),
      createSvgElement("text", { x, y: y + (y > 1 ? 20 : -11) }, peer.slice(0, 6)),
    ];
  });
  getElement("tree").replaceChildren(...shapes, createSvgElement("circle", { r: 10 }));
}

function renderStatus() {
  const { id, deviceClass, natType, state, channels, version, revoked, receivedBytes, sentBytes } = nodeStatus;
  const traffic = `${formatMebibytes(receivedBytes)} MiB in, ${formatMebibytes(sentBytes)} out`;
  showState(state);
  setText(getElement("member-id"), id);
  setText(getElement("device"), ` · ${deviceClass} · NAT: ${natType} · ${version} · ${traffic}`);
  showNotice("revocation", revoked ? "The authority has revoked this device, so no member accepts its links. Enroll it again." : "");
  setText(getElement("toggle-online"), state === "offline" ? "Connect" : "Disconnect");
  renderList(getElement("channels"), Object.keys(channels), (name) => name, createChannelRow, updateChannelRow);
  renderList(getElement("links"), nodeStatus.links, (link) => link.peer + link.broker, createLinkRow, updateLinkRow);
  showPrivateIds(Object.keys(channels));
  renderTree();
}

function showState(state) {
  Object.assign(getElement("state"), { textContent: state, className: `badge ${state}` });
  getElement("main").classList.toggle("stale", state === "unreachable");
  const context = [state, ...Object.values(nodeStatus?.channels ?? {}).map(({ access }) => access)].join();
  if (context !== errorContext) {
    errorContext = context;
    showNotice("error", "");
  }
}

async function refreshStatus() {
  const token = sessionStorage.getItem("token");
  try {
    await verifyNode(token);
    nodeStatus = await callApi("GET", "/v1/status", { token });
  } catch (error) {
    showState("unreachable");
    const cause =
      sessionStorage.getItem("token") === null
        ? "The node does not accept this page's token."
        : "The node does not answer, so this page is out of date. It keeps trying.";
    showNotice("status-error", `${cause} If the node has restarted, \`baltic dashboard\` prints the new URL.`);
    return;
  }
  showSections();
  applyStatus(nodeStatus, token);
  renderStatus();
  // Not awaited, so that the status stays current while a large page loads.
  refreshMessages().then(
    (hasLoaded) => hasLoaded && getElement("state").textContent !== "unreachable" && showNotice("status-error", ""),
    (error) => showNotice("status-error", `Cannot read the messages: ${error.message}`),
  );
}

/** Refuses the permanent API token, because the page would send it to the next program on this port. */
function storeToken(token) {
  const isValid = /^dashboard\.[\w-]+\.[\w-]+$/.test(token);
  showNotice("status-error", isValid ? "" : "Expected the URL that `baltic dashboard` prints. The page does not take the API token.");
  if (isValid) {
    storeValue("token", token);
  } else {
    sessionStorage.removeItem("token");
  }
}

/** Precedes the rendering, because a hidden list cannot scroll. */
function showSections() {
  const hasToken = sessionStorage.getItem("token") !== null;
  getElement("token-form").hidden = hasToken;
  for (const id of ["main", "state", "toggle-online"]) {
    getElement(id).hidden = !hasToken || nodeStatus === null;
  }
}

function showLimitWarning() {
  const hasLimit = getElement("follow-limit").value !== "";
  const warning = "A limit is permanent: this device stops being a holder of the channel, and a later limit of 0 does not undo that.";
  showNotice("limit-warning", hasLimit ? `${warning} A post is saved only once three other members without a limit have it.` : "");
}

async function pollStatus() {
  for (;;) {
    if (sessionStorage.getItem("token") !== null) {
      await refreshStatus();
    }
    showSections();
    await sleep(STATUS_INTERVAL_MS);
  }
}

/** Moves a token from the URL fragment to this tab's storage, so that the address bar omits it. */
function importToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token") ?? sessionStorage.getItem("token");
  if (token !== null) {
    storeToken(token);
    history.replaceState(null, "", location.pathname);
  }
}

getElement("token-form").onsubmit = createHandler(() => {
  const [, origin, token] = getElement("token").value.trim().match(/^(?:(.*?)\/?#token=)?(.*)$/s);
  getElement("token").value = "";
  // The node has moved, so its valid token would reach the next owner of this page's port.
  if (origin && origin !== location.origin) {
    throw new Error(`Expected a URL at ${location.origin}, got one at ${origin}. Open it in a new tab. Behind a tunnel, paste only its token.`);
  }
  storeToken(token);
});
getElement("follow-form").oninput = showLimitWarning;
getElement("follow-form").onsubmit = createHandler(async () => {
  const channel = getElement("follow-name").value.trim().normalize("NFC");
  if (/\(\s*private\s*\)/i.test(channel)) {
    throw new Error("That would be an open channel. Follow a private channel by its full name, which begins with “private:”.");
  }
  const priority = getElement("follow-priority").value;
  const limit = getElement("follow-limit").value;
  if (Number(limit) !== 0 && (limit < MIN_LIMIT_MIB || limit > MAX_LIMIT_MIB)) {
    throw new Error(`The limit must be 0, or from ${MIN_LIMIT_MIB} to ${MAX_LIMIT_MIB.toLocaleString()} MiB, got ${limit} MiB.`);
  }
  const path = getChannelPath(channel);
  const query = new URLSearchParams({ ...(priority && { priority }), ...(limit && { max_bytes: limit * 2 ** 20 }) });
  const previousChannel = getSelectedChannel();
  selectChannel(channel);
  getElement("follow-form").reset();
  showLimitWarning();
  await callApi("PUT", `${path}${priority || limit ? `?${query}` : ""}`).catch((error) => {
    if (getElement("follow-name").value === "") {
      getElement("follow-name").value = channel;
      getElement("follow-priority").value = priority;
      getElement("follow-limit").value = limit;
      showLimitWarning();
    }
    // A text that the user has begun meanwhile must not move to another channel.
    const input = getElement("post-text");
    if (error.isRefusal && previousChannel !== null && getSelectedChannel() === channel && input.value === "" && document.activeElement !== input) {
      selectChannel(previousChannel);
    }
    throw error;
  });
});
getElement("toggle-online").onclick = createHandler(() =>
  callApi("POST", nodeStatus.state === "offline" ? "/v1/connect" : "/v1/disconnect"),
);
addEventListener("hashchange", importToken);
importToken();
pollStatus();
