// The selected channel's history and its unsaved posts.

import {
  ACCESS_TEXTS, callApi, createElement, createHandler, createIdentifier, formatChannel, getChannelPath, getElement, renderList, setText,
  showNotice,
} from "./dashboard-common.js";
import { getQueuedPosts, sendQueuedPosts, showDraft, submitDraft } from "./dashboard-drafts.js";

const PAGE_SIZE = 50;
const MAX_PAGE_SIZE = 1000;
const HOLDER_COUNT = 3;
/** Names, revocations and keys change messages without changing the channel's status. */
const RELOAD_INTERVAL_MS = 5000;

const list = getElement("messages");

let nodeStatus = null;
let view = createView(sessionStorage.getItem("channel"));

/**
 * The selected channel, and what is loaded of it. Messages are newest first, and unsaved posts oldest first.
 * A live view has the newest page and stays at its end. Any other view changes only while it is incomplete.
 */
function createView(channel) {
  showDraft(channel);
  return {
    channel, channelId: null, messages: [], posts: [], next: null, isComplete: false, isLive: true, version: "", storedCount: 0,
    lastUpdate: Promise.resolve(),
  };
}

export const getSelectedChannel = () => view.channel;

export function selectChannel(channel) {
  sessionStorage.setItem("channel", channel);
  view = createView(channel);
  renderMessages();
}

function getChannelStatus(channel) {
  return channel !== null && Object.hasOwn(nodeStatus?.channels ?? {}, channel) ? nodeStatus.channels[channel] : null;
}

function describeUnsavedCause({ holderCount }) {
  return nodeStatus.state === "offline"
    ? "this device is offline"
    : `${holderCount} of ${HOLDER_COUNT} holders; links: ${nodeStatus.links.length}`;
}

function describeState(message) {
  const post = view.posts.find(({ id }) => id === message.id);
  if (message.key !== undefined) {
    return message.failure === undefined ? "sending" : `not yet stored, retrying: ${message.failure}`;
  }
  if (post !== undefined) {
    return `not yet saved: ${describeUnsavedCause(post)}`;
  }
  return message.authorRevoked ? "author revoked" : message.preview ? "preview" : message.author === nodeStatus.id ? "saved" : "";
}

function createMessageItem({ text, payload }) {
  const content = text ?? new TextDecoder().decode(Uint8Array.from(atob(payload), (character) => character.charCodeAt(0)));
  return createElement(
    "li", {}, createElement("div", { className: "gap" }), createIdentifier(""), createElement("span", { className: "state" }),
    createElement("bdi", {}, content),
  );
}

function updateMessageItem(item, message) {
  const [gap, heading, state] = item.children;
  const device = message.author === nodeStatus.id ? "this device" : message.author;
  const author = message.authorName ? `${message.authorName} (${device})` : device;
  const time = message.timestamp ? ` · ${new Date(message.timestamp).toLocaleString()}` : "";
  setText(gap, message.gapCount > 0 ? `Messages of this author that have not arrived: ${message.gapCount.toLocaleString()}` : "");
  setText(heading, author + time);
  setText(state, describeState(message));
  state.classList.toggle("saved", state.textContent === "saved");
}

/** Returns the list's items, oldest first: the history, the posts that it lacks, and those that the node lacks. */
function collectItems() {
  const lastSequences = new Map();
  const history = view.messages.toReversed().map((message) => {
    const gapCount = message.sequence - (lastSequences.get(message.author) ?? message.sequence) - 1;
    lastSequences.set(message.author, message.sequence);
    return { ...message, gapCount: view.isComplete ? 0 : gapCount };
  });
  const shownIds = new Set(history.map(({ id }) => id));
  // Posts enter the history in order, so those before a shown one are on older pages.
  const firstUnlistedIndex = view.posts.findLastIndex(({ id }) => shownIds.has(id)) + 1;
  const ownPosts = [...view.posts.slice(firstUnlistedIndex), ...getQueuedPosts(view.channel)];
  return [...history, ...ownPosts.map((post) => ({ ...post, author: nodeStatus.id }))];
}

function describeChannelProblem(status) {
  if (status === null) {
    return "";
  }
  const missingText = `Catching up. Messages that are still missing from this history: ${status.missingCount.toLocaleString()}`;
  return ACCESS_TEXTS[status.access]?.detail ?? (status.syncState === "behind" && status.priority !== "paused" ? missingText : "");
}

function renderMessages() {
  if (nodeStatus === null) {
    return;
  }
  const status = getChannelStatus(view.channel);
  const label = formatChannel(view.channel ?? "");
  setText(getElement("channel-name"), status !== null || label === "" ? label : `${label} (not followed)`);
  showNotice("full-name", label === (view.channel ?? "") ? "" : view.channel);
  showNotice("channel-problem", describeChannelProblem(status));
  showNotice("unsaved-total", view.posts.length === 0 ? "" : `Posts that are not yet saved: ${view.posts.length.toLocaleString()}`);
  getElement("post-button").disabled = !["readable", "awaiting_key"].includes(status?.access);
  getElement("post-text").disabled = view.channel === null;
  getElement("older-button").disabled = view.next === null || status === null;
  getElement("newest-button").hidden = view.isLive;
  renderList(list, collectItems(), ({ id, key }) => id ?? key, createMessageItem, updateMessageItem);
  if (view.isLive) {
    list.scrollTop = list.scrollHeight;
  }
}

/** The node lists the posts of a channel that is no longer followed under its id. */
async function fetchUnsavedPosts({ channel, channelId }) {
  const posts = [];
  for (let query = ""; query !== null; ) {
    const page = await callApi("GET", `/v1/posts?state=stored${query}`);
    posts.push(...page.posts.filter((post) => [channel, channelId].includes(post.channel)));
    query = page.next === null ? null : `&after=${encodeURIComponent(page.next)}`;
  }
  return posts;
}

/** Returns up to messageCount messages that precede the position before, or the newest ones if that is null. */
async function fetchHistory(channel, before, messageCount) {
  const history = { messages: [], next: before, isComplete: true };
  let page;
  do {
    const limit = Math.min(MAX_PAGE_SIZE, messageCount - history.messages.length);
    const query = history.next === null ? "" : `&before=${encodeURIComponent(history.next)}`;
    page = await callApi("GET", `${getChannelPath(channel)}/history?limit=${limit}&preview=true${query}`);
    history.messages.push(...page.messages);
    history.next = page.next;
    history.isComplete &&= page.complete;
  } while (page.next !== null && page.messages.length > 0 && history.messages.length < messageCount);
  return history;
}

/** Runs the updates of a view one at a time, so that none overwrites a later one. */
function queueUpdate(update) {
  const target = view;
  target.lastUpdate = target.lastUpdate.catch(() => {}).then(() => update(target));
  return target.lastUpdate;
}

async function reloadView(target) {
  const { storedCount, isLive } = target;
  const status = getChannelStatus(target.channel);
  target.channelId = status?.id ?? target.channelId;
  const period = Math.floor(Date.now() / RELOAD_INTERVAL_MS);
  const version = status && [status.messageCount, status.missingCount, status.floorOffset, status.syncState, status.access, period].join();
  const needsHistory = status !== null && (isLive || !target.isComplete) && (version !== target.version || target.posts.length > 0);
  if (!needsHistory && (status?.unsavedCount ?? 0) + target.posts.length === 0) {
    return;
  }
  const messageCount = isLive ? PAGE_SIZE : Math.max(PAGE_SIZE, target.messages.length);
  const history = needsHistory ? await fetchHistory(target.channel, null, messageCount) : {};
  // After the history, so that an own message in it which is not listed is saved.
  const posts = await fetchUnsavedPosts(target);
  if (storedCount !== target.storedCount || isLive !== target.isLive) {
    return;
  }
  if (status === null) {
    // No later history will list these, and they stay in view with their state.
    const unlistedPosts = target.posts.filter((post) => !target.messages.some(({ id }) => id === post.id));
    target.messages.unshift(...unlistedPosts.map((post) => ({ ...post, author: nodeStatus.id })).reverse());
  }
  Object.assign(target, history, { posts, version });
}

/** Repeats unsent posts, and reloads what the channel's status shows to have changed. */
export async function refreshMessages(newStatus) {
  nodeStatus = newStatus;
  sendQueuedPosts(addStoredPost);
  renderMessages();
  await queueUpdate(reloadView);
  renderMessages();
}

function addStoredPost(channel, id, text) {
  if (channel === view.channel && !view.posts.some((post) => post.id === id)) {
    view.posts.push({ id, text, holderCount: 0 });
    view.storedCount++;
  }
  renderMessages();
}

async function showOlderMessages(target) {
  if (target.next === null) {
    return;
  }
  target.isLive = false;
  const { messages, next, isComplete } = await fetchHistory(target.channel, target.next, PAGE_SIZE);
  Object.assign(target, { messages: [...target.messages, ...messages], next, isComplete: target.isComplete && isComplete, isLive: false });
  const firstItem = list.firstChild;
  renderMessages();
  if (firstItem?.isConnected) {
    list.scrollTop += firstItem.getBoundingClientRect().bottom - list.getBoundingClientRect().bottom;
  }
}

function setLive(isLive) {
  if (view.isLive !== isLive) {
    Object.assign(view, { isLive, version: "" });
    renderMessages();
  }
}

list.onscroll = () => setLive(list.scrollHeight - list.scrollTop - list.clientHeight < 20);
getElement("post-form").onsubmit = createHandler(() => {
  submitDraft();
  setLive(true);
  renderMessages();
  return sendQueuedPosts(addStoredPost);
});
getElement("older-button").onclick = createHandler(() => queueUpdate(showOlderMessages));
getElement("newest-button").onclick = createHandler(() => setLive(true));
