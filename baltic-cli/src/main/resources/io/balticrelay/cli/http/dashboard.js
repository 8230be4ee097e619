// The node's dashboard. All data from the node enters the page as text nodes, never as markup.

const STATUS_INTERVAL_MS = 500;
const RECONNECT_DELAY_MS = 1000;
const MAX_MESSAGE_COUNT = 200;
const MAX_DISPLAY_LENGTH = 2000;

const getElement = (id) => document.getElementById(id);

let nodeStatus = null;
let selectedChannel = null;
let streamController = null;
let isStatusFailing = false;
/** The text and key of a post whose outcome is unknown, so that a retry posts nothing twice. */
let unconfirmedPost = null;

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

const createRow = (...cells) => createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell)));
const createIdentifier = (text) => createElement("span", { className: "identifier" }, text);
const getChannelPath = (channel) => `/v1/channels/${encodeURIComponent(channel)}`;
const sleep = (delayMs) => new Promise((resolve) => setTimeout(resolve, delayMs));

function showError(message) {
  getElement("error").textContent = message;
  getElement("error").hidden = message === "";
}

async function callApi(method, path, options = {}) {
  const headers = { Authorization: `Bearer ${sessionStorage.getItem("token")}`, ...options.headers };
  const response = await fetch(path, { ...options, method, headers });
  if (response.status === 401) {
    sessionStorage.removeItem("token");
  }
  if (!response.ok) {
    throw new Error((await response.json()).message);
  }
  return response;
}

/** Returns an event handler that runs action and shows its error. */
function createHandler(action) {
  return async (event) => {
    event.preventDefault();
    showError("");
    try {
      await action();
    } catch (error) {
      showError(error.message);
    }
  };
}

function createChannelRow(name) {
  const createButton = (text, action) =>
    createElement("button", { className: "text-button", onclick: createHandler(action) }, text);
  const row = createRow(
    createButton(name, () => selectChannel(name)),
    "",
    "",
    createButton("Unfollow", () => callApi("DELETE", getChannelPath(name))),
  );
  row.dataset.channel = name;
  return row;
}

/** Rows are reused, because replacing a button would lose its focus and a click in progress. */
function renderChannels() {
  const table = getElement("channels");
  const names = Object.keys(nodeStatus.channels);
  if (names.join("\n") !== [...table.rows].map((row) => row.dataset.channel).join("\n")) {
    table.replaceChildren(...names.map(createChannelRow));
  }
  for (const row of table.rows) {
    const { messageCount, missingCount, caughtUp } = nodeStatus.channels[row.dataset.channel];
    row.cells[0].firstChild.ariaCurrent = String(row.dataset.channel === selectedChannel);
    row.cells[1].textContent = messageCount.toLocaleString();
    if (caughtUp) {
      row.cells[2].replaceChildren(createElement("span", { className: "caught-up" }, "caught up"));
    } else if (missingCount > 0) {
      const progress = createElement("progress", { max: messageCount + missingCount, value: messageCount });
      row.cells[2].replaceChildren(progress, `${missingCount.toLocaleString()} missing`);
    } else {
      row.cells[2].replaceChildren("waiting for peers");
    }
  }
}

function renderLinks() {
  const rows = nodeStatus.links.map((link) =>
    createRow(
      createIdentifier(link.peer),
      createIdentifier(link.broker),
      link.relayed ? "relayed" : "direct",
      `${link.roundTripMillis} ms`,
      link.channels.join(", "),
    ),
  );
  getElement("links").replaceChildren(...rows);
}

function renderTree() {
  const { eagerPeers = [], lazyPeers = [] } = selectedChannel === null ? {} : nodeStatus.channels[selectedChannel];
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
  const { id, deviceClass, natType, state, channels } = nodeStatus;
  if (selectedChannel === null || !Object.hasOwn(channels, selectedChannel)) {
    selectChannel(Object.keys(channels)[0] ?? null);
  }
  Object.assign(getElement("state"), { textContent: state, className: `badge ${state}` });
  getElement("summary").replaceChildren(createIdentifier(id), ` · ${deviceClass} · NAT: ${natType}`);
  getElement("toggle-online").textContent = state === "offline" ? "Connect" : "Disconnect";
  renderChannels();
  renderLinks();
  renderTree();
}

function formatPayload(base64) {
  const bytes = Uint8Array.from(atob(base64), (character) => character.charCodeAt(0));
  const text = new TextDecoder().decode(bytes);
  return text.length > MAX_DISPLAY_LENGTH ? `${text.slice(0, MAX_DISPLAY_LENGTH)}… (${bytes.length} bytes)` : text;
}

function appendMessages(lines) {
  const list = getElement("messages");
  const isAtEnd = list.scrollHeight - list.scrollTop - list.clientHeight < 20;
  for (const line of lines.slice(-MAX_MESSAGE_COUNT)) {
    const { offset, author, payload } = JSON.parse(line);
    const header = createIdentifier(`${offset} · ${author === nodeStatus.id ? "this device" : author}`);
    list.append(createElement("li", {}, header, createElement("bdi", {}, formatPayload(payload))));
  }
  while (list.children.length > MAX_MESSAGE_COUNT) {
    list.firstChild.remove();
  }
  if (isAtEnd) {
    list.scrollTop = list.scrollHeight;
  }
}

/** Shows the last messages of channel and follows it. After an error, starts again from the end. */
async function streamMessages(channel, signal) {
  while (!signal.aborted) {
    try {
      const after = Math.max(0, nodeStatus.channels[channel].messageCount - MAX_MESSAGE_COUNT);
      const path = `${getChannelPath(channel)}/messages?after=${after}&follow=true`;
      const reader = (await callApi("GET", path, { signal })).body.pipeThrough(new TextDecoderStream()).getReader();
      getElement("messages").replaceChildren();
      let partialLine = "";
      for (let chunk = await reader.read(); !chunk.done && !signal.aborted; chunk = await reader.read()) {
        const lines = (partialLine + chunk.value).split("\n");
        partialLine = lines.pop();
        appendMessages(lines.filter((line) => line !== ""));
      }
    } catch (error) {
      console.debug("the message stream has ended", error);
    }
    await sleep(RECONNECT_DELAY_MS);
  }
}

function selectChannel(channel) {
  streamController?.abort();
  streamController = new AbortController();
  selectedChannel = channel;
  getElement("channel-name").textContent = channel ?? "";
  getElement("post-button").disabled = channel === null;
  getElement("messages").replaceChildren();
  if (channel !== null) {
    streamMessages(channel, streamController.signal);
  }
}

async function postMessage() {
  const input = getElement("post-text");
  const text = input.value;
  if (unconfirmedPost?.text !== text) {
    unconfirmedPost = { text, key: crypto.getRandomValues(new Uint32Array(4)).join("-") };
  }
  const options = { body: text, headers: { "Idempotency-Key": unconfirmedPost.key } };
  const path = `${getChannelPath(selectedChannel)}/messages`;
  getElement("post-result").textContent = "";
  await callApi("POST", `${path}?wait=stored`, options);
  unconfirmedPost = null;
  input.value = "";
  getElement("post-result").textContent = "Stored on this device. Waiting for three holders.";
  const { state, holders } = await (await callApi("POST", `${path}?wait=saved`, options)).json();
  if (state === "saved") {
    getElement("post-result").textContent = `Saved by ${holders.join(", ")}.`;
  }
}

async function refreshStatus() {
  try {
    nodeStatus = await (await callApi("GET", "/v1/status")).json();
    renderStatus();
    if (isStatusFailing) {
      showError("");
    }
    isStatusFailing = false;
  } catch (error) {
    isStatusFailing = true;
    showError(`Cannot read the node's status: ${error.message}`);
  }
}

async function pollStatus() {
  for (;;) {
    if (sessionStorage.getItem("token") !== null) {
      await refreshStatus();
    }
    const hasToken = sessionStorage.getItem("token") !== null;
    getElement("token-form").hidden = hasToken;
    for (const id of ["main", "state", "toggle-online"]) {
      getElement(id).hidden = !hasToken || nodeStatus === null;
    }
    await sleep(STATUS_INTERVAL_MS);
  }
}

/** Moves a token from the URL fragment to this tab's storage, so that the address bar omits it. */
function importToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token !== null) {
    sessionStorage.setItem("token", token);
    history.replaceState(null, "", location.pathname);
  }
}

getElement("token-form").onsubmit = createHandler(() => {
  sessionStorage.setItem("token", getElement("token").value.trim());
  getElement("token").value = "";
});
getElement("follow-form").onsubmit = createHandler(async () => {
  await callApi("PUT", getChannelPath(getElement("follow-name").value.trim()));
  getElement("follow-name").value = "";
});
getElement("post-form").onsubmit = createHandler(postMessage);
getElement("toggle-online").onclick = createHandler(() =>
  callApi("POST", nodeStatus.state === "offline" ? "/v1/connect" : "/v1/disconnect"),
);
addEventListener("hashchange", importToken);
importToken();
pollStatus();
