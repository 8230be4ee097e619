// The selected channel's history and its unsaved posts.

import { createMessageBody } from "./dashboard-attachments.js";
import {
  ACCESS_TEXTS, callApi, createChannelLabel, createElement, createHandler, createIdentifier, getElement, isPrivateChannel,
  renderList, setText, showNotice, storeValue,
} from "./dashboard-common.js";
import { getQueuedPosts, renderUploads, selectOutbox, sendQueuedPosts, showDraft, submitDraft } from "./dashboard-drafts.js";
import { PAGE_SIZE, PAGE_TIMEOUT_MS, fetchHistory, fetchState } from "./dashboard-history.js";

const HOLDER_COUNT = 3;
/** Names, revocations and keys change messages without changing the channel's status. */
const RELOAD_INTERVAL_MS = 5000;
/** On a slow connection, the interval is at least this multiple of a reload's duration. */
const RELOAD_PAUSE_FACTOR = 10;
/** Layout of arbitrary bytes takes seconds for each message. */
const MAX_BINARY_BYTES = 256;

const list = getElement("messages");

let nodeStatus = null;
let view = null;
/** The list's scrollTop when a live view was last at its end. */
let liveScrollTop = 0;

/**
 * The selected channel, and what is loaded of it. Messages are newest first, and the newest unsaved posts oldest first.
 * A live view has the newest page and stays at its end. Any other view keeps the messages that are being read, and changes
 * only while it is incomplete or scrolled to its end. It is detached if too many newer messages have arrived to list them,
 * or if it ends at the time beforeMs.
 */
function createView(channel) {
  showDraft(channel);
  getElement("before-time").value = "";
  getElement("channel-name").replaceChildren(createChannelLabel(channel ?? ""), "");
  return {
    channel, messages: [], posts: [], unsavedCount: 0, statesById: new Map(), next: null, isComplete: false, isLive: true, version: "",
    reloadTimeMs: 0, requestedCount: PAGE_SIZE, unreachedId: null, storedCount: 0, isRefreshing: false, lastUpdate: Promise.resolve(),
    beforeMs: null, hasLoaded: false, endsAtEmptyPage: false, queuedStateIds: new Set(), isFetchingStates: false, stateFailure: null,
    peerIds: "", retryTimeMs: 0, retryDelayMs: RELOAD_INTERVAL_MS,
  };
}

/** No reload reaches the messages of a detached view, so it cannot tell which of its gaps and previews remain. */
const isDetached = ({ unreachedId, beforeMs }) => unreachedId !== null || beforeMs !== null;

export const getSelectedChannel = () => view.channel;

/** A continuation of a request may call this only while the user is not writing. */
export function selectChannel(channel) {
  storeValue(`channel:${nodeStatus.id}`, channel);
  view = createView(channel);
  renderMessages();
}

/** Takes a status that was read with token. Another member has its own selection, drafts and queued posts. */
export function applyStatus(newStatus, token) {
  const isOtherMember = newStatus.id !== nodeStatus?.id;
  nodeStatus = newStatus;
  selectOutbox(nodeStatus.id, token);
  if (isOtherMember) {
    view = createView(sessionStorage.getItem(`channel:${nodeStatus.id}`));
  }
  const [firstChannel] = Object.keys(nodeStatus.channels);
  if (view.channel === null && firstChannel !== undefined) {
    selectChannel(firstChannel);
  }
}

function getChannelStatus(channel) {
  return channel !== null && Object.hasOwn(nodeStatus?.channels ?? {}, channel) ? nodeStatus.channels[channel] : null;
}

function describeUnsavedPost(post) {
  if (nodeStatus.state === "offline") {
    return "not yet saved: this device is offline";
  }
  const counts = post === undefined ? "" : `: ${post.holderCount} of ${HOLDER_COUNT} holders; links: ${nodeStatus.links.length}`;
  const limitedCount = getChannelStatus(view.channel)?.limitedPeerCount ?? 0;
  return `not yet saved${counts}${limitedCount === 0 ? "" : `; peers that are no holders because of a limit: ${limitedCount}`}`;
}

/** Only the node's own answer makes a post "saved". */
function describeState(message) {
  if (message.progress) {
    return `waiting for ${message.progress}`;
  }
  if (message.key !== undefined) {
    return message.failure === undefined ? "sending" : `not yet confirmed, retrying: ${message.failure}`;
  }
  const post = view.posts.find(({ id }) => id === message.id);
  const state = view.statesById.get(message.id);
  if (post !== undefined || state === "stored") {
    return describeUnsavedPost(post);
  }
  if (message.authorRevoked || (message.preview && !isDetached(view))) {
    return message.authorRevoked ? "author revoked" : "preview";
  }
  return state === "unknown" ? "holders unknown" : (state ?? "");
}

function decodePayload(payload) {
  const bytes = Uint8Array.from(atob(payload), (character) => character.charCodeAt(0));
  try {
    return new TextDecoder("utf-8", { ignoreBOM: true, fatal: bytes.length > MAX_BINARY_BYTES }).decode(bytes);
  } catch {
    return `${new TextDecoder().decode(bytes.subarray(0, MAX_BINARY_BYTES))}… (${bytes.length.toLocaleString()} bytes, not UTF-8)`;
  }
}

function createMessageItem({ text, payload }) {
  return createElement(
    "li", {}, createElement("div", { className: "gap" }), createIdentifier(""), createElement("span", { className: "state" }),
    ...createMessageBody(text ?? decodePayload(payload), nodeStatus.metered),
  );
}

function updateMessageItem(item, message) {
  const [gap, heading, state] = item.children;
  const device = message.author === nodeStatus.id ? "this device" : message.author;
  const author = message.authorName ? `${message.authorName} (${device})` : device;
  const time = message.timestamp ? ` · ${new Date(message.timestamp).toLocaleString()}` : "";
  const gapState = isDetached(view) ? "are not listed here" : "have not arrived";
  setText(gap, message.gapCount > 0 ? `Messages of this author that ${gapState}: ${message.gapCount.toLocaleString()}` : "");
  setText(heading, author + time);
  setText(state, describeState(message));
  state.classList.toggle("saved", state.textContent === "saved");
}

/** Returns whether an unsaved post is listed after the history. One that is on another page of it is not. */
function isAppended({ messages }, { id, inHistory, wasAppended }) {
  return (!inHistory || wasAppended) && !messages.some((message) => message.id === id);
}

/** Returns the list's items, oldest first: the history, the posts that it lacks, and those that the node lacks. */
function collectItems() {
  const lastSequences = new Map();
  const history = view.messages.toReversed().map((message) => {
    const gapCount = message.sequence - (lastSequences.get(message.author) ?? message.sequence) - 1;
    lastSequences.set(message.author, message.sequence);
    return { ...message, gapCount: view.isComplete ? 0 : gapCount };
  });
  const ownPosts = [...view.posts.filter((post) => isAppended(view, post)), ...getQueuedPosts(view.channel)];
  return [...history, ...ownPosts.map((post) => ({ ...post, author: nodeStatus.id }))];
}

/** Returns why the list may lack messages, or "" if the node has reported it as complete. */
function describeIncompleteHistory({ priority, syncState, missingCount, limited, access }) {
  if (priority === "paused") {
    return "Paused: this device fetches no backlog, so messages may be missing.";
  }
  if (syncState === "behind" && priority !== "on-demand") {
    return `Catching up. Messages that are still missing from this history: ${missingCount.toLocaleString()}`;
  }
  if (view.isComplete || !view.hasLoaded) {
    return "";
  }
  if (limited && access === "readable") {
    return "Messages are out of reach: this device keeps only a part of the channel, and no holder has supplied the rest.";
  }
  return "The node cannot confirm that this list is complete.";
}

/** No note hides another. */
function describeChannelProblem(status) {
  if (status === null) {
    return "";
  }
  const notes = [
    ACCESS_TEXTS[status.access]?.detail,
    view.beforeMs !== null && `These messages are from before ${new Date(view.beforeMs).toLocaleString()}.`,
    view.beforeMs === null && isDetached(view) &&
      "Too many newer messages have arrived to list them here. Go back to the live messages, and page back from there.",
    status.priority === "on-demand" && "On demand: select the channel again for newer messages.",
    view.endsAtEmptyPage && "The last page had nothing to list. Older messages may follow.",
    view.stateFailure !== null && `Cannot read the state of own posts: ${view.stateFailure}.`,
    describeIncompleteHistory(status),
  ];
  return notes.filter(Boolean).join(" ");
}

function renderMessages() {
  const status = getChannelStatus(view.channel);
  const isPrivate = view.channel !== null && isPrivateChannel(view.channel);
  setText(getElement("channel-name").lastChild, status !== null || view.channel === null ? "" : " (not followed)");
  showNotice("full-name", isPrivate ? view.channel : "");
  showNotice("open-channel", isPrivate || view.channel === null ? "" : "Open channel: every member of the deployment can read it.");
  showNotice("channel-problem", describeChannelProblem(status));
  showNotice("unsaved-total", view.unsavedCount === 0 ? "" : `Posts that are not yet saved: ${view.unsavedCount.toLocaleString()}`);
  const attachmentCount = nodeStatus?.attachments?.unsavedCount ?? 0;
  showNotice("unsaved-attachments", attachmentCount === 0 ? "" : `Attachments that are not yet saved, in all channels: ${attachmentCount}`);
  getElement("post-button").disabled = !["readable", "awaiting_key"].includes(status?.access);
  getElement("attach-button").disabled = getElement("post-button").disabled;
  getElement("post-text").disabled = view.channel === null;
  getElement("older-button").disabled = view.next === null || status === null;
  getElement("newest-button").hidden = view.isLive;
  renderUploads();
  // The browser's scroll anchoring loses the position if it has selected a gap that is then filled.
  const anchor = view.isLive ? undefined : findFirstVisibleItem();
  const anchorTop = anchor && getItemTop(anchor);
  renderList(list, collectItems(), ({ id, key }) => id ?? key, createMessageItem, updateMessageItem);
  scrollLiveView();
  if (anchor?.isConnected && Math.abs(getItemTop(anchor) - anchorTop) >= 1) {
    list.scrollTop += getItemTop(anchor) - anchorTop;
  }
}

function scrollLiveView() {
  if (view?.isLive) {
    list.scrollTop = list.scrollHeight;
    liveScrollTop = list.scrollTop;
  }
}

const getItemTop = (item) => item.getBoundingClientRect().top - list.getBoundingClientRect().top;

function findFirstVisibleItem() {
  const { top } = list.getBoundingClientRect();
  return [...list.children].find((item) => item.getBoundingClientRect().bottom > top + 1);
}

const isAtEnd = () => list.scrollHeight - list.scrollTop - list.clientHeight < 20;

/** Returns the id of the oldest message of the history that is in the list's viewport, or else of the newest. */
function findOldestVisibleId(target) {
  const key = findFirstVisibleItem()?.dataset.key;
  return (target.messages.find(({ id }) => id === key) ?? target.messages[0])?.id ?? null;
}

/**
 * Queues a request for the state of each listed own message that has none, and with asksAgain also of those that are not saved. A saved
 * post becomes unsaved when its holders are revoked. The status then counts it, although the list of posts omits it.
 */
function queueStateRequests(target, asksAgain) {
  const postIds = new Set(target.posts.map(({ id }) => id));
  const hasUnlistedPosts = target.unsavedCount > target.posts.length;
  for (const { id, author } of target.messages) {
    const needsState = asksAgain ? hasUnlistedPosts || target.statesById.get(id) !== "saved" : !target.statesById.has(id);
    if (author === nodeStatus.id && !postIds.has(id) && needsState) {
      target.queuedStateIds.add(id);
    }
  }
  if (!target.isFetchingStates) {
    target.isFetchingStates = true;
    fetchStates(target).finally(() => (target.isFetchingStates = false));
  }
}

/** Runs beside the updates of target, because it needs a round trip for each message. Messages without a state go first. */
async function fetchStates(target) {
  const { queuedStateIds, statesById } = target;
  target.stateFailure = queuedStateIds.size === 0 ? null : target.stateFailure;
  while (queuedStateIds.size > 0 && target === view) {
    const id = [...queuedStateIds].find((queuedId) => !statesById.has(queuedId)) ?? queuedStateIds.values().next().value;
    queuedStateIds.delete(id);
    try {
      if (target.messages.some((message) => message.id === id)) {
        statesById.set(id, await fetchState(target.channel, id));
      }
      target.stateFailure = null;
    } catch (error) {
      target.stateFailure = error.message;
      queuedStateIds.add(id);
      return;
    }
  }
}

/** Runs the updates of a view one at a time, so that none overwrites a later one. */
function queueUpdate(update) {
  const target = view;
  target.lastUpdate = target.lastUpdate.catch(() => {}).then(() => update(target));
  return target.lastUpdate;
}

/** Returns whether history is incomplete, and lacks a listed message that a limited device has had from a peer. */
function lacksPeerMessages(target, history) {
  const ids = new Set(history.messages.map(({ id }) => id));
  return !history.isComplete && getChannelStatus(target.channel)?.limited && target.messages.some(({ id, preview }) => preview && !ids.has(id));
}

/** Returns the fields of target that a new read of its history changes. */
async function reloadHistory(target, isOnDemand) {
  if (target.isLive) {
    const history = await fetchHistory(target.channel, null, PAGE_SIZE);
    const hasNoPeerPage = isOnDemand && !history.messages.some(({ preview }) => preview);
    return hasNoPeerPage && !isDetached(target) && lacksPeerMessages(target, history)
      ? { isComplete: false }
      : { ...history, requestedCount: PAGE_SIZE, unreachedId: null, beforeMs: null };
  }
  if (target.beforeMs !== null) {
    return {};
  }
  const anchorId = findOldestVisibleId(target);
  // The history can lack a previewed message until it is stored.
  const isPreview = target.messages.some(({ id, preview }) => id === anchorId && preview);
  if (anchorId !== null && anchorId === target.unreachedId && !isPreview) {
    return {};
  }
  const history = await fetchHistory(target.channel, null, target.requestedCount, anchorId);
  const findIndex = (messageId) => history.messages.findIndex(({ id }) => id === messageId);
  if (lacksPeerMessages(target, history)) {
    return { isComplete: false };
  }
  if (isPreview && findIndex(anchorId) < 0 && !history.isComplete) {
    return {};
  }
  if (anchorId !== null && findIndex(anchorId) < 0 && history.next !== null) {
    return { unreachedId: anchorId };
  }
  if (target !== view || findOldestVisibleId(target) !== anchorId) {
    return { version: "" };
  }
  // The end of the list leads to the live view only if that skips no message.
  return { ...history, unreachedId: null, isLive: isAtEnd() && findIndex(target.messages[0]?.id) < PAGE_SIZE };
}

async function reloadView(target) {
  if (target.channel === null) {
    return;
  }
  const { storedCount, isLive } = target;
  const startTimeMs = performance.now();
  const status = getChannelStatus(target.channel);
  const { messageCount, missingCount, floorOffset, syncState, access, unsavedCount, priority } = status ?? {};
  const version = [messageCount, missingCount, floorOffset, syncState, access, unsavedCount, priority].join();
  // Each read of an on-demand channel downloads its pages. Only a change causes one, or the retry of an incomplete list.
  const isOnDemand = priority === "on-demand";
  const peerIds = nodeStatus.links.map(({ peer }) => peer).sort().join();
  const isRetryDue = isOnDemand && !target.isComplete && (peerIds !== target.peerIds || startTimeMs >= target.retryTimeMs);
  const isDue = version !== target.version || startTimeMs >= target.reloadTimeMs || isRetryDue;
  const isHistoryDue = isOnDemand ? version !== target.version || isRetryDue : isDue;
  // The number of holders changes without the status.
  if (!isDue && target.unsavedCount === 0) {
    return;
  }
  // Before the history, so that a post which is in the history now is in that read of it.
  const query = `channel=${encodeURIComponent(target.channel)}&last=${PAGE_SIZE}`;
  const { posts } = await callApi("GET", `/v1/posts?${query}`, { timeoutMs: PAGE_TIMEOUT_MS });
  // The posts of a channel that is no longer followed have its id in place of its name.
  const count = Math.max(posts.length, unsavedCount ?? nodeStatus.unfollowedUnsavedCounts[posts[0]?.channel] ?? 0);
  const postIds = new Set(posts.map(({ id }) => id));
  const isPublished = (post) => !postIds.has(post.id) || posts.some(({ id, inHistory }) => id === post.id && inHistory);
  const appendedPosts = target.posts.filter((post) => isAppended(target, post));
  const needsHistory = status !== null && (isLive || !target.isComplete || isAtEnd()) && (isHistoryDue || appendedPosts.some(isPublished));
  const history = needsHistory ? await reloadHistory(target, isOnDemand) : {};
  if (storedCount !== target.storedCount || isLive !== target.isLive) {
    return;
  }
  if (history.messages === undefined) {
    // No read of the history has listed these, and they stay in view with their state.
    const finishedPosts = appendedPosts.filter(({ id }) => !postIds.has(id) && (status === null || history.isComplete === false));
    target.messages.unshift(...finishedPosts.map((post) => ({ ...post, author: nodeStatus.id })).reverse());
    posts.forEach((post) => (post.wasAppended = appendedPosts.some(({ id }) => id === post.id)));
  }
  Object.assign(target, { posts, unsavedCount: count, version }, history);
  if (isHistoryDue) {
    const isBackoff = !target.isComplete && peerIds === target.peerIds && startTimeMs >= target.retryTimeMs;
    target.retryDelayMs = isBackoff ? 2 * target.retryDelayMs : RELOAD_INTERVAL_MS;
    Object.assign(target, { peerIds, retryTimeMs: performance.now() + target.retryDelayMs });
  }
  if (isDue) {
    const endTimeMs = performance.now();
    target.reloadTimeMs = endTimeMs + Math.max(RELOAD_INTERVAL_MS, RELOAD_PAUSE_FACTOR * (endTimeMs - startTimeMs));
  }
  renderMessages();
  queueStateRequests(target, isDue);
}

/** Repeats unsent posts, and reloads what the status shows to have changed. Returns false if an earlier call is still loading. */
export async function refreshMessages() {
  const target = view;
  sendQueuedPosts(addStoredPost);
  renderMessages();
  if (target.isRefreshing) {
    return false;
  }
  target.isRefreshing = true;
  await queueUpdate(reloadView).finally(() => (target.isRefreshing = false));
  renderMessages();
  return true;
}

function addStoredPost(memberId, channel, id, text) {
  if (memberId === nodeStatus.id && channel === view.channel && !view.posts.some((post) => post.id === id)) {
    view.posts.push({ id, text, holderCount: 0 });
    view.storedCount++;
    view.version = "";
  }
  renderMessages();
}

async function showOlderMessages(target) {
  if (target.next === null) {
    return;
  }
  target.isLive = false;
  const older = await fetchHistory(target.channel, target.next, PAGE_SIZE);
  const messages = [...target.messages, ...older.messages];
  const isComplete = target.isComplete && older.isComplete;
  Object.assign(target, older, { messages, isComplete, isLive: false, requestedCount: messages.length });
  const firstItem = list.firstChild;
  renderMessages();
  if (target === view && firstItem?.isConnected) {
    list.scrollTop += firstItem.getBoundingClientRect().bottom - list.getBoundingClientRect().bottom;
  }
  queueStateRequests(target, false);
}

/** Replaces the list with the page that ends at timeMs. */
async function showMessagesBefore(target, timeMs) {
  const history = await fetchHistory(target.channel, timeMs, PAGE_SIZE);
  Object.assign(target, history, { isLive: false, beforeMs: timeMs });
  if (target === view) {
    renderMessages();
    list.scrollTop = list.scrollHeight;
  }
  queueStateRequests(target, false);
}

function setLive(isLive) {
  if (view.isLive !== isLive) {
    Object.assign(view, { isLive, version: "" });
    getElement("before-time").value = "";
    renderMessages();
  }
}

// An attachment changes the list's height. Only a scroll upwards ends a live view, since the event of the page's own scroll can follow that change.
new MutationObserver((records) => records.some(({ target }) => target.matches(".attachment")) && scrollLiveView())
  .observe(list, { childList: true, subtree: true });
list.addEventListener("load", scrollLiveView, { capture: true });
list.onscroll = () => {
  if (view.isLive) {
    if (isAtEnd()) {
      liveScrollTop = list.scrollTop;
    } else if (list.scrollTop < liveScrollTop) {
      setLive(false);
    }
  } else if (isAtEnd()) {
    Object.assign(view, { version: "", requestedCount: Math.max(PAGE_SIZE, view.messages.length) });
  }
};
getElement("post-form").onsubmit = createHandler(() => {
  submitDraft();
  setLive(true);
  sendQueuedPosts(addStoredPost);
  renderMessages();
});
getElement("older-button").onclick = createHandler(() => queueUpdate(showOlderMessages));
getElement("before-time").onchange = createHandler(({ target: input }) => {
  const timeMs = new Date(input.value).getTime();
  return timeMs >= 0 && view.channel !== null && queueUpdate((target) => showMessagesBefore(target, timeMs));
});
getElement("newest-button").onclick = createHandler(() => setLive(true));
