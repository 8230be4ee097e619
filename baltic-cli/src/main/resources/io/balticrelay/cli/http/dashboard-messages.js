// The selected channel's history, its unsaved posts and its draft.

import {
  callApi, createElement, createHandler, createIdentifier, getChannelPath, getElement, renderList, setText,
} from "./dashboard-common.js";

const PAGE_SIZE = 50;
const HOLDER_COUNT = 3;

const input = getElement("post-text");
const list = getElement("messages");

let nodeStatus = null;
/** The selected channel, and what is loaded of it. Messages are newest first. */
let view = createView(sessionStorage.getItem("channel"));

function createView(channel) {
  return { channel, messages: [], posts: [], next: null, isPagingBack: false, version: "" };
}

export const getSelectedChannel = () => view.channel;

/** A draft keeps its idempotency key, so that a retry posts nothing twice, also after a reload. */
const readDraft = (channel) => JSON.parse(sessionStorage.getItem(`draft:${channel}`));

function saveDraft() {
  const key = crypto.getRandomValues(new Uint32Array(4)).join("-");
  sessionStorage.setItem(`draft:${view.channel}`, JSON.stringify({ text: input.value, key }));
}

export function selectChannel(channel) {
  sessionStorage.setItem("channel", channel);
  view = createView(channel);
  input.value = readDraft(channel)?.text ?? "";
  renderMessages();
}

function getChannelStatus() {
  return view.channel !== null && Object.hasOwn(nodeStatus?.channels ?? {}, view.channel)
    ? nodeStatus.channels[view.channel]
    : null;
}

function describeState(message) {
  const post = view.posts.find(({ id }) => id === message.id);
  if (post === undefined) {
    return message.authorRevoked ? "author revoked" : message.preview ? "preview" : message.author === nodeStatus.id ? "saved" : "";
  }
  const cause =
    nodeStatus.state === "offline"
      ? "this device is offline"
      : `${post.holderCount} of ${HOLDER_COUNT} holders; links: ${nodeStatus.links.length}`;
  return `not yet saved: ${cause}`;
}

function createMessageItem({ payload }) {
  const text = new TextDecoder().decode(Uint8Array.from(atob(payload), (character) => character.charCodeAt(0)));
  return createElement("li", {}, createIdentifier(""), createElement("span", { className: "state" }), createElement("bdi", {}, text));
}

function updateMessageItem(item, message) {
  const device = message.author === nodeStatus.id ? "this device" : message.author;
  const author = message.authorName ? `${message.authorName} (${device})` : device;
  const time = message.timestamp ? ` · ${new Date(message.timestamp).toLocaleString()}` : "";
  setText(item.children[0], author + time);
  setText(item.children[1], describeState(message));
  item.children[1].classList.toggle("saved", item.children[1].textContent === "saved");
}

function renderMessages() {
  const isFollowed = getChannelStatus() !== null;
  const name = view.channel ?? "";
  setText(getElement("channel-name"), isFollowed || name === "" ? name : `${name} (not followed)`);
  getElement("post-button").disabled = !isFollowed;
  input.disabled = view.channel === null;
  getElement("older-button").disabled = view.next === null;
  getElement("newest-button").hidden = !view.isPagingBack;

  const shownIds = new Set(view.messages.map(({ id }) => id));
  // Posts enter the history in order, so those before a shown one are on older pages.
  const firstUnlistedIndex = view.posts.findLastIndex(({ id }) => shownIds.has(id)) + 1;
  const unlistedPosts = view.posts.slice(firstUnlistedIndex).map((post) => ({ ...post, author: nodeStatus.id }));
  const isAtEnd = list.scrollHeight - list.scrollTop - list.clientHeight < 20;
  const items = [...view.messages.toReversed(), ...unlistedPosts.slice(-PAGE_SIZE)];
  renderList(list, items, ({ id }) => id, createMessageItem, updateMessageItem);
  if (isAtEnd && !view.isPagingBack) {
    list.scrollTop = list.scrollHeight;
  }
}

async function fetchUnsavedPosts(channel) {
  const posts = [];
  for (let query = ""; query !== null; ) {
    const page = await callApi("GET", `/v1/posts?state=stored${query}`);
    posts.push(...page.posts.filter((post) => post.channel === channel));
    query = page.next === null ? null : `&after=${encodeURIComponent(page.next)}`;
  }
  return posts;
}

function fetchPage(channel, before) {
  const query = before === null ? "" : `&before=${encodeURIComponent(before)}`;
  return callApi("GET", `${getChannelPath(channel)}/history?limit=${PAGE_SIZE}&preview=true${query}`);
}

/** Reloads the newest page and the unsaved posts if the channel's status shows a change. */
export async function refreshMessages(newStatus) {
  nodeStatus = newStatus;
  const target = view;
  const status = getChannelStatus();
  const version = status && `${status.messageCount}/${status.missingCount}/${status.floorOffset}`;
  if (status !== null && (version !== target.version || status.unsavedCount + target.posts.length > 0)) {
    const page = target.isPagingBack ? null : await fetchPage(target.channel, null);
    // After the page, so that an own message in it which is not listed is saved.
    target.posts = await fetchUnsavedPosts(target.channel);
    target.version = version;
    if (!target.isPagingBack) {
      Object.assign(target, { messages: page.messages, next: page.next });
    }
  }
  renderMessages();
}

async function showOlderMessages() {
  const target = view;
  const before = target.next;
  target.isPagingBack = true;
  const page = await fetchPage(target.channel, before);
  if (target.next === before) {
    Object.assign(target, { messages: [...target.messages, ...page.messages], next: page.next });
    const firstItem = list.firstChild;
    renderMessages();
    firstItem?.scrollIntoView({ block: "end" });
  }
}

async function postDraft() {
  const { channel } = view;
  if (readDraft(channel)?.text !== input.value) {
    saveDraft();
  }
  const { text, key } = readDraft(channel);
  await callApi("POST", `${getChannelPath(channel)}/messages?wait=stored`, { body: text, headers: { "Idempotency-Key": key } });
  if (readDraft(channel)?.key === key) {
    sessionStorage.removeItem(`draft:${channel}`);
    input.value = readDraft(view.channel)?.text ?? "";
  }
  Object.assign(view, { isPagingBack: false, version: "" });
}

input.value = readDraft(view.channel)?.text ?? "";
input.oninput = saveDraft;
input.onkeydown = (event) => {
  if (event.key === "Enter" && !event.shiftKey && !event.isComposing) {
    event.preventDefault();
    getElement("post-button").click();
  }
};
getElement("post-form").onsubmit = createHandler(postDraft);
getElement("older-button").onclick = createHandler(showOlderMessages);
getElement("newest-button").onclick = createHandler(() => selectChannel(view.channel));
