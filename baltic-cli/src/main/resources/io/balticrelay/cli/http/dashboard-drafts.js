// The text that the user has typed and the node has not yet stored. It survives a reload of the tab.

import { callApi, getChannelPath, getElement, showNotice } from "./dashboard-common.js";

const input = getElement("post-text");

let selectedChannel = null;
let isSending = false;

/** Submitted posts, oldest first. Each keeps its idempotency key, so that a retry posts nothing twice. */
let queue = JSON.parse(sessionStorage.getItem("queue") ?? "[]");

const readDraft = (channel) => sessionStorage.getItem(`text:${channel}`) ?? "";

function writeDraft(channel, text) {
  sessionStorage.setItem(`text:${channel}`, text);
  if (channel === selectedChannel && input.value !== text) {
    input.value = text;
  }
}

function setQueue(posts) {
  queue = posts;
  sessionStorage.setItem("queue", JSON.stringify(queue));
}

export function showDraft(channel) {
  selectedChannel = channel;
  input.value = readDraft(channel);
}

export const getQueuedPosts = (channel) => queue.filter((post) => post.channel === channel);

/** Empties the input at once, so that further typing starts the next post. */
export function submitDraft() {
  const key = crypto.getRandomValues(new Uint32Array(4)).join("-");
  setQueue([...queue, { channel: selectedChannel, text: input.value, key }]);
  writeDraft(selectedChannel, "");
}

/**
 * Sends the queue in order. It stops at a post whose outcome is unknown, which the next call repeats.
 * A refused post returns to the input, with the later ones of its channel.
 */
export async function sendQueuedPosts(onStored) {
  if (isSending) {
    return;
  }
  isSending = true;
  while (queue.length > 0) {
    const { channel, text, key } = queue[0];
    try {
      const path = `${getChannelPath(channel)}/messages?wait=stored`;
      const { id } = await callApi("POST", path, { body: text, headers: { "Idempotency-Key": key } });
      setQueue(queue.slice(1));
      onStored(channel, id, text);
    } catch (error) {
      if (!error.isRefusal) {
        queue[0].failure = error.message;
        break;
      }
      writeDraft(channel, [...getQueuedPosts(channel).map((post) => post.text), readDraft(channel)].filter(Boolean).join("\n"));
      setQueue(queue.filter((post) => post.channel !== channel));
      showNotice("error", error.message);
    }
  }
  isSending = false;
}

input.oninput = () => writeDraft(selectedChannel, input.value);
input.onkeydown = (event) => {
  if (event.key === "Enter" && !event.shiftKey && !event.isComposing) {
    event.preventDefault();
    getElement("post-button").click();
  }
};
