// Access to the page and the API. All data from the node enters the page as text nodes, never as markup.

const REQUEST_TIMEOUT_MS = 4000;

/** The values of a channel's access, other than "readable". */
export const ACCESS_TEXTS = {
  awaiting_key: { label: "waiting for a key", detail: "Some messages are hidden until a member that has their key is online." },
  removed: { label: "removed", detail: "The administrator has removed this device. It can neither post nor read new messages." },
  revoked: { label: "revoked", detail: "This device is revoked. It can neither post nor read new messages." },
  not_a_member: { label: "not a member", detail: "This device is not a member. Ask the administrator to add it." },
  no_roster: { label: "no roster yet", detail: "No roster has arrived. Check the name, and stay online until a member is online too." },
};

/** Shortens the name of a private channel to its label. */
export const formatChannel = (name) => name.replace(/^private:[0-9a-f]{48}:(.+)$/s, "$1 (private)");

export const getElement = (id) => document.getElementById(id);
export const getChannelPath = (channel) => `/v1/channels/${encodeURIComponent(channel)}`;
export const createIdentifier = (text) => createElement("span", { className: "identifier" }, text);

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

/**
 * Returns the response's JSON. No request stays open, since a browser has six connections for all tabs.
 * An error with isRefusal means that the request had no effect, and that repeating it would not help.
 */
export async function callApi(method, path, options = {}) {
  const headers = { Authorization: `Bearer ${sessionStorage.getItem("token")}`, ...options.headers };
  const response = await fetch(path, { ...options, method, headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (response.status === 401) {
    sessionStorage.removeItem("token");
  }
  const body = JSON.parse((await response.text()) || "{}");
  if (!response.ok) {
    throw Object.assign(new Error(body.message), { isRefusal: response.status < 500 && ![401, 429].includes(response.status) });
  }
  return body;
}

/** Returns an event handler that runs action and shows its error. */
export function createHandler(action) {
  return async (event) => {
    event.preventDefault();
    showNotice("error", "");
    try {
      await action();
    } catch (error) {
      showNotice("error", error.message);
    }
  };
}
