// The text and the files that the user has entered and not yet posted. Each belongs to one member and one channel.
// It survives a reload of the tab, except in a private channel: browsers write a tab's storage to the disk.

import {
  callApi, createElement, createHandler, getChannelPath, getElement, isPrivateChannel, renderList, setText, showNotice, storeValue,
} from "./dashboard-common.js";
import { composeMessage, describeUpload, isUploading, restoreUpload, startUpload } from "./dashboard-uploads.js";

const MAX_PAYLOAD_BYTES = 65536;

const input = getElement("post-text");
const outboxesByMember = new Map();

let selectedOutbox = null;
let selectedChannel = null;

/**
 * One member's drafts by channel, their uploads, and its submitted posts, oldest first.
 * A post keeps its idempotency key, so that a retry posts nothing twice, and is sent only with its member's token.
 */
function loadOutbox(memberId) {
  const { drafts = [], uploads = [], queue = [] } = JSON.parse(sessionStorage.getItem(`outbox:${memberId}`) ?? "{}");
  queue.forEach((post) => (post.uploads = (post.uploads ?? []).map(restoreUpload)));
  return {
    memberId, token: null, drafts: new Map(drafts), uploads: uploads.map(restoreUpload), queue, sendingChannels: new Set(), isStored: true,
  };
}

function storeOutbox(outbox) {
  const drafts = [...outbox.drafts].filter(([channel, text]) => !isPrivateChannel(channel) && text.length <= MAX_PAYLOAD_BYTES);
  const [uploads, queue] = [outbox.uploads, outbox.queue].map((items) => items.filter(({ channel }) => !isPrivateChannel(channel)));
  const isWhole = drafts.length === outbox.drafts.size && uploads.length === outbox.uploads.length;
  outbox.isStored = storeValue(`outbox:${outbox.memberId}`, JSON.stringify({ drafts, uploads, queue })) && isWhole;
}

const getDraftUploads = () => selectedOutbox.uploads.filter(({ channel }) => channel === selectedChannel);

function createUploadItem(upload) {
  const removeUpload = () => {
    upload.cancel?.();
    selectedOutbox.uploads = selectedOutbox.uploads.filter((other) => other !== upload);
    storeOutbox(selectedOutbox);
    renderUploads();
  };
  const button = createElement("button", { type: "button", className: "text-button", onclick: removeUpload }, "Remove");
  return createElement("li", {}, createElement("bdi", {}), " ", button);
}

export function renderUploads() {
  const uploads = getDraftUploads();
  input.required = uploads.length === 0;
  renderList(getElement("uploads"), uploads, ({ key }) => key, createUploadItem, (item, upload) => {
    setText(item.firstChild, describeUpload(upload));
    item.classList.toggle("unreadable", upload.failure !== undefined);
  });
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

/** Returns the posts as the list shows them. One that waits for an upload has its progress. */
export const getQueuedPosts = (channel) =>
  selectedOutbox.queue
    .filter((post) => post.channel === channel)
    .map(({ key, text, failure, uploads }) => ({
      key, failure, text: composeMessage(uploads, text, () => "[attachment]"), progress: uploads.filter(isUploading).map(describeUpload).join("; "),
    }));

/** The file joins the draft beside its text, so that no typing can change the reference. */
function attachFile(file) {
  const outbox = selectedOutbox;
  outbox.uploads.push(startUpload(selectedChannel, file, outbox.token, () => storeOutbox(outbox)));
  storeOutbox(outbox);
  renderUploads();
}

/** Empties the input at once, so that further typing starts the next post. */
export function submitDraft() {
  const byteCount = new Blob([input.value]).size;
  if (byteCount > MAX_PAYLOAD_BYTES) {
    throw new Error(`A message must have at most ${MAX_PAYLOAD_BYTES.toLocaleString()} bytes, got ${byteCount.toLocaleString()}.`);
  }
  const key = crypto.getRandomValues(new Uint32Array(4)).join("-");
  const uploads = getDraftUploads();
  selectedOutbox.queue.push({ channel: selectedChannel, text: input.value, uploads, key, mayBeStored: false });
  selectedOutbox.uploads = selectedOutbox.uploads.filter((upload) => !uploads.includes(upload));
  writeDraft(selectedOutbox, selectedChannel, "");
}

/** Moves the queued posts of channel back to its draft. */
function returnPosts(outbox, channel, cause) {
  const posts = outbox.queue.filter((post) => post.channel === channel);
  outbox.queue = outbox.queue.filter((post) => post.channel !== channel);
  outbox.uploads.unshift(...posts.flatMap(({ uploads }) => uploads));
  writeDraft(outbox, channel, [...posts.map(({ text }) => text), outbox.drafts.get(channel)].filter(Boolean).join("\n"));
  showNotice("error", cause);
}

/**
 * Sends one channel's posts in order. It stops at a post that waits for an upload, or that an attempt may have stored, which the next
 * call repeats. Any other post that is refused, or whose upload has failed, returns to the input, with the later ones.
 */
async function sendChannelPosts(outbox, channel, onStored) {
  const getPosts = () => outbox.queue.filter((post) => post.channel === channel);
  for (let [post] = getPosts(); post !== undefined && outbox === selectedOutbox; [post] = getPosts()) {
    const { uploads, key, mayBeStored } = post;
    const failedUpload = uploads.find(({ failure }) => failure !== undefined);
    if (failedUpload !== undefined) {
      returnPosts(outbox, channel, `Not posted. Remove the failed file first. ${describeUpload(failedUpload)}`);
      return;
    }
    if (uploads.some(isUploading)) {
      return;
    }
    const text = composeMessage(uploads, post.text);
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
      returnPosts(outbox, channel, error.message);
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
getElement("attach-button").onclick = () => getElement("attach-file").click();
getElement("attach-file").onchange = createHandler(({ target }) => {
  const files = [...target.files];
  target.value = "";
  files.forEach(attachFile);
});
addEventListener("beforeunload", (event) => {
  if ([...outboxesByMember.values()].some(({ queue, uploads, isStored }) => queue.length > 0 || uploads.some(isUploading) || !isStored)) {
    event.preventDefault();
  }
});
