// The text that the user has typed and the node has not yet stored. Each text belongs to one member and one channel.
// It survives a reload of the tab, except in a private channel: browsers write a tab's storage to the disk.

import { callApi, getChannelPath, getElement, isPrivateChannel, showNotice, storeValue } from "./dashboard-common.js";

const MAX_PAYLOAD_BYTES = 65536;

const input = getElement("post-text");
const outboxesByMember = new Map();

let selectedOutbox = null;
let selectedChannel = null;

/**
 * One member's drafts by channel, and its submitted posts, oldest first.
 * A post keeps its idempotency key, so that a retry posts nothing twice, and is sent only with its member's token.
 */
function loadOutbox(memberId) {
  const { drafts = [], queue = [] } = JSON.parse(sessionStorage.getItem(`outbox:${memberId}`) ?? "{}");
  return { memberId, token: null, drafts: new Map(drafts), queue, sendingChannels: new Set(), isStored: true };
}

function storeOutbox(outbox) {
  const drafts = [...outbox.drafts].filter(([channel, text]) => !isPrivateChannel(channel) && text.length <= MAX_PAYLOAD_BYTES);
  const queue = outbox.queue.filter(({ channel }) => !isPrivateChannel(channel));
  outbox.isStored = storeValue(`outbox:${outbox.memberId}`, JSON.stringify({ drafts, queue })) && drafts.length === outbox.drafts.size;
}

function writeDraft(outbox, channel, text) {
  if (text === "") {
    outbox.drafts.delete(channel);
  } else {
    outbox.drafts.set(channel, text);
  }
  storeOutbox(outbox);
  if (outbox === selectedOutbox && channel === selectedChannel && input.value !== text) {
    input.value = text;
  }
}

/** Reports that the node of memberId has accepted token. */
export function selectOutbox(memberId, token) {
  selectedOutbox = outboxesByMember.get(memberId) ?? loadOutbox(memberId);
  selectedOutbox.token = token;
  outboxesByMember.set(memberId, selectedOutbox);
}

/** Removes the focus, so that no sentence that was begun in one channel continues in another. */
export function showDraft(channel) {
  selectedChannel = channel;
  input.blur();
  input.value = selectedOutbox.drafts.get(channel) ?? "";
}

export const getQueuedPosts = (channel) => selectedOutbox.queue.filter((post) => post.channel === channel);

/** Returns a function that appends a text to the present channel's draft, whatever is selected when it is called. */
export function bindDraft() {
  const [outbox, channel] = [selectedOutbox, selectedChannel];
  return (text) => writeDraft(outbox, channel, [outbox.drafts.get(channel), text].filter(Boolean).join(" "));
}

/** Empties the input at once, so that further typing starts the next post. */
export function submitDraft() {
  const byteCount = new Blob([input.value]).size;
  if (byteCount > MAX_PAYLOAD_BYTES) {
    throw new Error(`A message must have at most ${MAX_PAYLOAD_BYTES.toLocaleString()} bytes, got ${byteCount.toLocaleString()}.`);
  }
  const key = crypto.getRandomValues(new Uint32Array(4)).join("-");
  selectedOutbox.queue.push({ channel: selectedChannel, text: input.value, key, mayBeStored: false });
  writeDraft(selectedOutbox, selectedChannel, "");
}

/**
 * Sends one channel's posts in order. It stops at a post that an attempt may have stored, which the next call repeats.
 * Any other refused post returns to the input, with the later ones.
 */
async function sendChannelPosts(outbox, channel, onStored) {
  const getPosts = () => outbox.queue.filter((post) => post.channel === channel);
  for (let [post] = getPosts(); post !== undefined && outbox === selectedOutbox; [post] = getPosts()) {
    const { text, key, mayBeStored } = post;
    post.mayBeStored = true;
    storeOutbox(outbox);
    try {
      const options = { token: outbox.token, body: text, headers: { "Idempotency-Key": key } };
      const { id } = await callApi("POST", `${getChannelPath(channel)}/messages?wait=stored`, options);
      outbox.queue = outbox.queue.filter((other) => other !== post);
      storeOutbox(outbox);
      onStored(outbox.memberId, channel, id, text);
    } catch (error) {
      if (!error.isRefusal || mayBeStored) {
        post.failure = error.message;
        return;
      }
      const texts = [...getPosts().map((refused) => refused.text), outbox.drafts.get(channel)];
      outbox.queue = outbox.queue.filter((other) => other.channel !== channel);
      writeDraft(outbox, channel, texts.filter(Boolean).join("\n"));
      showNotice("error", error.message);
    }
  }
}

/** One channel's failure holds back no other channel's posts. */
export function sendQueuedPosts(onStored) {
  const outbox = selectedOutbox;
  for (const { channel } of outbox.queue) {
    if (!outbox.sendingChannels.has(channel)) {
      outbox.sendingChannels.add(channel);
      sendChannelPosts(outbox, channel, onStored).finally(() => outbox.sendingChannels.delete(channel));
    }
  }
}

input.oninput = () => writeDraft(selectedOutbox, selectedChannel, input.value);
input.onkeydown = (event) => {
  if (event.key === "Enter" && !event.shiftKey && !event.isComposing) {
    event.preventDefault();
    getElement("post-button").click();
  }
};
addEventListener("beforeunload", (event) => {
  if ([...outboxesByMember.values()].some(({ queue, isStored }) => queue.length > 0 || !isStored)) {
    event.preventDefault();
  }
});
