// Access to the page and the API. All data from the node enters the page as text nodes, never as markup.

/** How long the node may stay silent within one request. */
const INACTIVITY_TIMEOUT_MS = 4000;

/** The values of a channel's access, other than "readable". */
export const ACCESS_TEXTS = {
  awaiting_key: { label: "waiting for a key", detail: "Some messages are hidden until a member that has their key is online." },
  awaiting_administrator: { label: "waiting for an administrator", detail: "The administrator that added this device is revoked or replaced. Messages are hidden until a new administrator adds it." },
  removed: { label: "removed", detail: "The administrator has removed this device. It can neither post nor read new messages." },
  revoked: { label: "revoked", detail: "This device is revoked. It can neither post nor read new messages." },
  not_a_member: { label: "not a member", detail: "This device is not a member. Ask the administrator to add it." },
  no_roster: { label: "no roster yet", detail: "No roster has arrived. Check the name, and stay online until a member is online too." },
};

const MIN_ID_LENGTH = 6;
const PRIVATE_NAME = /^private:[0-9a-f]{48}:(.+)$/s;

/** The token whose node was on the port at the last check. */
let verifiedToken = null;

export const isPrivateChannel = (name) => PRIVATE_NAME.test(name);

/** Shortens the name of a private channel to its label. */
export const getChannelLabel = (name) => name.replace(PRIVATE_NAME, "$1");

/** Returns a channel's label and, if it is private, a badge that no name can imitate. */
export function createChannelLabel(name) {
  const privateId = createElement("span", { className: "identifier private-id", title: name });
  const badge = isPrivateChannel(name) ? [" ", createElement("span", { className: "private-badge" }, "(private)"), privateId] : [];
  return createElement("span", {}, createElement("bdi", {}, getChannelLabel(name)), ...badge);
}

/** Adds to each private label that several of names share the part of its id that tells them apart. */
export function showPrivateIds(names) {
  for (const element of document.querySelectorAll(".private-id")) {
    const name = element.title;
    const others = names.filter((other) => other !== name && isPrivateChannel(other) && getChannelLabel(other) === getChannelLabel(name));
    const indexes = others.map((other) => [...name].findIndex((character, index) => character !== other[index]));
    const part = others.length === 0 ? "" : ` ${name.slice(Math.min(...indexes), Math.max(...indexes) + MIN_ID_LENGTH).split(":")[0]}`;
    setText(element, part);
  }
}

export const getElement = (id) => document.getElementById(id);
export const createIdentifier = (text) => createElement("span", { className: "identifier" }, text);

/** Browsers remove the path segments "." and "..", also percent-encoded ones, so a request would reach another route. */
export function getChannelPath(channel) {
  if ([".", ".."].includes(channel)) {
    throw new Error(`A channel name must not be “.” or “..”, got “${channel}”.`);
  }
  return `/v1/channels/${encodeURIComponent(channel)}`;
}

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** Leaves unchanged text alone, because replacing it would clear the user's selection. */
export function setText(element, text) {
  if (element.textContent !== text) {
    element.textContent = text;
  }
}

/** Gives parent one child for each item. Existing children stay, with their selection and focus. */
export function renderList(parent, items, getKey, createChild, updateChild) {
  const keys = new Set(items.map(getKey));
  const children = new Map([...parent.children].map((child) => [child.dataset.key, child]));
  children.forEach((child, key) => keys.has(key) || child.remove());
  items.forEach((item, index) => {
    const child = children.get(getKey(item)) ?? createChild(item);
    child.dataset.key = getKey(item);
    if (parent.children[index] !== child) {
      parent.insertBefore(child, parent.children[index] ?? null);
    }
    updateChild(child, item);
  });
}

export function showNotice(id, message) {
  setText(getElement(id), message);
  getElement(id).hidden = message === "";
}

/** Returns false if the tab's storage is full. The key is then absent, so that no outdated value returns. */
export function storeValue(key, value) {
  sessionStorage.removeItem(key);
  try {
    sessionStorage.setItem(key, value);
    return true;
  } catch {
    return false;
  }
}

async function readBody(response, onProgress) {
  const chunks = [];
  const reader = response.body.getReader();
  let byteCount = 0;
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    chunks.push(chunk.value);
    byteCount += chunk.value.length;
    onProgress(byteCount);
  }
  return new Blob(chunks);
}

/** Omits the token's last part, which only the node and this page know. */
const formatAuthorization = (token) => `Bearer ${token?.replace(/\.[^.]*$/, "")}`;

/** An error with isRefusal means that its request had no effect, and that repeating it at once would not help. */
function createApiError(status, { code, message }) {
  const isRefusal = status < 500 && ![401, 429].includes(status) && code !== "key_unavailable";
  return Object.assign(new Error(message), { code, isRefusal });
}

async function sendRequest(method, path, token, { timeoutMs = INACTIVITY_TIMEOUT_MS, body, headers, isBinary, onProgress } = {}) {
  const controller = new AbortController();
  let timer;
  const restartTimer = () => {
    clearTimeout(timer);
    timer = setTimeout(() => controller.abort(new Error(`no response for ${timeoutMs} ms`)), timeoutMs);
  };
  restartTimer();
  try {
    const response = await fetch(path, { method, body, headers: { Authorization: formatAuthorization(token), ...headers }, signal: controller.signal });
    if (response.status === 401 && token === sessionStorage.getItem("token")) {
      sessionStorage.removeItem("token");
    }
    const content = await readBody(response, (byteCount) => {
      restartTimer();
      onProgress?.(byteCount);
    });
    const result = isBinary && response.ok ? content : JSON.parse((await content.text()) || "{}");
    if (!response.ok) {
      throw createApiError(response.status, result);
    }
    return result;
  } finally {
    clearTimeout(timer);
  }
}

/** Throws unless the program on the port knows the whole token. To a browser, the port's next owner is the same origin as the node. */
export async function verifyNode(token) {
  try {
    if (token === null || (await sendRequest("GET", "/v1/dashboard-token", token)).token !== token) {
      throw new Error("unexpected token");
    }
    verifiedToken = token;
  } catch {
    verifiedToken = null;
    throw new Error("the node does not answer");
  }
}

/**
 * Returns the response's JSON, or with isBinary its Blob. No request stays open, since a browser has six connections for all tabs.
 * A request with a body follows its own check of the node. Any other relies on the check of the last poll.
 */
export async function callApi(method, path, options = {}) {
  const { token = sessionStorage.getItem("token"), body } = options;
  if (body !== undefined || token === null || token !== verifiedToken) {
    await verifyNode(token);
  }
  return sendRequest(method, path, token, options);
}

/** Posts file, and returns the response's JSON. Unlike fetch, XMLHttpRequest reports the bytes that it has sent. */
export async function uploadFile(path, file, { token, timeoutMs, signal, onProgress }) {
  await verifyNode(token);
  signal.throwIfAborted();
  const request = Object.assign(new XMLHttpRequest(), { responseType: "json" });
  let timer;
  await new Promise((resolve) => {
    const restartTimer = () => {
      clearTimeout(timer);
      timer = setTimeout(() => request.abort(), timeoutMs);
    };
    request.upload.onprogress = ({ loaded }) => {
      restartTimer();
      onProgress(loaded);
    };
    request.onloadend = resolve;
    signal.onabort = () => request.abort();
    request.open("POST", path);
    request.setRequestHeader("Authorization", formatAuthorization(token));
    request.send(file);
    restartTimer();
  });
  clearTimeout(timer);
  if (request.response === null) {
    throw new Error("the connection to the node has ended");
  }
  if (request.status >= 400) {
    throw createApiError(request.status, request.response);
  }
  return request.response;
}

/** Returns an event handler that runs action and shows its error. */
export function createHandler(action) {
  return async (event) => {
    event.preventDefault();
    showNotice("error", "");
    try {
      await action(event);
    } catch (error) {
      showNotice("error", error.message);
    }
  };
}
